//! The versions that orders about a node or the policy, and refills, may name.
//!
//! **Invariant:** a request that names a version is carried out from that version or not at all. Only this tells a request
//! that was held up from one that has just been sent.

use axum::{extract::FromRequestParts, http::request::Parts};
use serde::Serialize;
use utoipa::{IntoParams, ToSchema};

use crate::Problem;

#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Version {
    /// Only good for naming in a request: it says nothing of what came first. It is null while a node has the last release.
    #[schema(required, pattern = "^[0-9a-f]{16}$")]
    version: Option<String>,
}

impl From<Option<u64>> for Version {
    fn from(version: Option<u64>) -> Version {
        Version { version: version.map(write) }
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
    /// Without one, a request that is held up on its way undoes any that overtook it.
    #[param(value_type = Option<String>, nullable = false, pattern = "^[0-9a-f]{16}$")]
    pub version: Option<u64>,
}

impl<S: Sync> FromRequestParts<S> for Named {
    type Rejection = Problem;

    /// The rest of the query is passed over, as the last release did.
    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Named, Problem> {
        let pairs = request.uri.query().unwrap_or_default().split('&').map(|it| it.split_once('=').unwrap_or((it, "")));
        match Vec::from_iter(pairs.filter(|(name, _)| *name == "version").map(|(_, text)| read(text)))[..] {
            [] => Ok(Named { version: None }),
            [version @ Some(_)] => Ok(Named { version }),
            _ => Err(Problem::invalid("version: give it once, just as it was read")),
        }
    }
}
