//! Each of the crate's modules uses only those below it.

use std::fs;
use std::path::Path;

/// From the top down, as in the crate's documentation.
const MODULES: [&str; 11] = [
    "session.rs",
    "inquiries.rs",
    "task.rs",
    "txn",
    "read",
    "lookup",
    "roll_call.rs",
    "context.rs",
    "priorities.rs",
    "health",
    "done.rs",
];

fn code_under(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|it| code_under(&it.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

#[test]
fn a_module_uses_only_those_below_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    assert_eq!(fs::read_dir(&source).unwrap().count(), MODULES.len() + 1, "a module is not listed");
    for (level, module) in MODULES.iter().enumerate() {
        for path in code_under(&source.join(module)).split("crate::").skip(1) {
            let used = path.split("::").next().unwrap();
            let is_below = MODULES[level..].iter().any(|it| it.trim_end_matches(".rs") == used);
            assert!(is_below, "{module} uses crate::{used}");
        }
    }
}
