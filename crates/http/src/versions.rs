//! The versions that orders about a node or the policy, and refills, must name.
//!
//! **Invariant:** such a request is carried out from the version that it names or not at all. Only this tells a request
//! that was held up from one that has just been sent.

use axum::{extract::FromRequestParts, http::request::Parts};
use serde::Serialize;
use utoipa::{IntoParams, ToSchema};

use crate::{Problem, input};

#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Version {
    /// Only good for naming in a request: it says nothing of what came first.
    #[schema(pattern = "^[0-9a-f]{16}$")]
    version: String,
}

impl From<u64> for Version {
    fn from(version: u64) -> Version {
        Version { version: write(version) }
    }
}

/// It is text, since a version may be too large for a JavaScript number.
fn write(version: u64) -> String {
    format!("{version:016x}")
}

fn read(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|&version| write(version) == text)
}

/// The version that a request names.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Named {
    /// The version that was read just before. With any other the answer is 409, and this request changes nothing.
    /// Without one it is 428.
    #[param(value_type = String, pattern = "^[0-9a-f]{16}$")]
    pub version: u64,
}

impl<S: Sync> FromRequestParts<S> for Named {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Named, Problem> {
        let named = input::pairs(request.uri.query().unwrap_or_default()).find(|(name, _)| *name == "version");
        let (_, text) = named.ok_or_else(|| Problem::no_version(subject(request.uri.path())))?;
        Ok(Named { version: read(text).ok_or_else(|| Problem::invalid("version: give it just as it was read"))? })
    }
}

/// The path of what a request changes. Its version is read at `version` under that.
fn subject(path: &str) -> &str {
    match path.rsplit_once('/') {
        Some((node, _order)) if node.starts_with("/v1/nodes/") => node,
        _ => path,
    }
}
