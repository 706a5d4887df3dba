//! The console: one page, built into the binary. It holds no data, and asks the API for all of it.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY};
use axum::routing::{MethodRouter, get};

use crate::Routes;

/// Other members write much of what the page shows. Were any of it ever taken for markup, it still
/// could neither run nor send anything elsewhere.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../console/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../console/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../console/icon.svg")),
    ("/console/main.js", SCRIPT, include_str!("../console/main.js")),
    ("/console/api.js", SCRIPT, include_str!("../console/api.js")),
    ("/console/page.js", SCRIPT, include_str!("../console/page.js")),
    ("/console/activity.js", SCRIPT, include_str!("../console/activity.js")),
    ("/console/cluster.js", SCRIPT, include_str!("../console/cluster.js")),
    ("/console/receipts.js", SCRIPT, include_str!("../console/receipts.js")),
];

/// A part of the console that knows something that the database does not, such as what a claim is.
pub struct Panel {
    pub name: &'static str,
    /// A JavaScript module, run once the page has a token. It may import the console's own.
    pub script: &'static str,
    /// What the script calls.
    pub routes: Routes,
}

pub(crate) fn routes(panels: &[Panel]) -> Router {
    let mut router = Router::new();
    for (path, media_type, contents) in FILES {
        router = router.route(path, file(media_type, contents.into()));
    }
    let mut imports = String::new();
    for Panel { name, script, .. } in panels {
        router = router.route(&format!("/console/{name}.js"), file(SCRIPT, (*script).into()));
        imports += &format!("import \"./{name}.js\";\n");
    }
    router.route("/console/panels.js", file(SCRIPT, imports.into()))
}

fn file(media_type: &'static str, contents: axum::body::Bytes) -> MethodRouter {
    let headers = [
        (CONTENT_TYPE, media_type),
        (CONTENT_SECURITY_POLICY, POLICY),
        (REFERRER_POLICY, "no-referrer"),
    ];
    get(async move || (headers, contents))
}
