//! Values that JSON shows as their text.

use serde::Serialize;

/// Writes a value as a JSON string, with no copy of its text.
pub(crate) fn as_text<S: serde::Serializer>(value: &impl std::fmt::Display, json: S) -> Result<S::Ok, S::Error> {
    json.collect_str(value)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub(crate) struct Text<T: std::fmt::Display>(#[serde(serialize_with = "as_text")] pub T);
