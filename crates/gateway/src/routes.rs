//! Routes that need a token. There is no way to add one without naming its scope.

use axum::Router;
use serde_json::Value;
use utoipa::openapi::OpenApi;
use utoipa::openapi::security::SecurityRequirement;
use utoipa_axum::router::OpenApiRouter;

use crate::{Scope, openapi};

#[derive(Default)]
pub struct Routes {
    pub(crate) groups: Vec<(Scope, Router)>,
    document: OpenApi,
}

impl Routes {
    /// Only an [`OpenApiRouter`]'s routes appear in the document.
    pub fn needing(mut self, scope: Scope, routes: impl Into<OpenApiRouter>) -> Routes {
        let (router, mut document) = routes.into().split_for_parts();
        for path in document.paths.paths.values_mut() {
            for operation in [&mut path.get, &mut path.post].into_iter().flatten() {
                operation.security = Some(vec![SecurityRequirement::new("token", [scope.name()])]);
            }
        }
        self.groups.push((scope, router));
        self.document.merge(document);
        self
    }

    pub fn merge(mut self, other: Routes) -> Routes {
        self.groups.extend(other.groups);
        self.document.merge(other.document);
        self
    }

    /// `base`, with these routes, the scope that each needs, and their errors.
    pub fn describe(&self, base: OpenApi) -> Value {
        openapi::complete(base.merge_from(self.document.clone()))
    }
}
