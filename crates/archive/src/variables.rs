//! Which variables a place is reached with. A third place may be in another region, or with another provider. So in the bucket that
//! `PENNYRAIL_FENCE` names, each `PENNYRAIL_FENCE_AWS_*` takes the place of its `AWS_*`.
//!
//! **Invariant:** a place that has credentials of its own is sent none of the archive's, and its own go to no other server.

use std::collections::BTreeMap;

use crate::{Error, Location};

const PLACE: &str = "PENNYRAIL_FENCE";
const OWN: &str = "PENNYRAIL_FENCE_";
/// The beginnings of the names that say who the caller is.
const IDENTITY: &[&str] = &[
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_TOKEN",
    "AWS_WEB_IDENTITY_",
    "AWS_ROLE_",
    "AWS_CONTAINER_",
    "AWS_SKIP_SIGNATURE",
];
/// Keys of encryption, which belong to an identity.
const ENCRYPTION: &[&str] = &["AWS_SERVER_SIDE_ENCRYPTION", "AWS_SSE_"];
/// The names of the server, in the client's order of preference.
pub(crate) const SERVER: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];

/// Variables that work together are replaced together.
pub(crate) fn at(location: &Location, variables: &[(String, String)]) -> BTreeMap<String, String> {
    let mut all = BTreeMap::from_iter(variables.iter().cloned());
    if let Some(Ok(Location::Bucket { endpoint, bucket, .. })) = all.get(PLACE).map(|it| it.trim().parse())
        && matches!(location, Location::Bucket { endpoint: at, bucket: name, .. } if (at, name) == (&endpoint, &bucket))
    {
        if has_own(variables, |name| begins_with(name, IDENTITY)) {
            all.retain(|name, _| !begins_with(name, IDENTITY) && !begins_with(name, ENCRYPTION));
        }
        if has_own(variables, |name| SERVER.contains(&name)) {
            all.retain(|name, _| !SERVER.contains(&name.as_str()));
        }
        all.extend(own(variables).map(|(name, value)| (name.into(), value.into())));
    }
    all
}

/// Fails if a bucket that is meant for the fence would get the archive's credentials, only because nothing says whose the others are.
pub(crate) fn check_named(place: &Location, variables: &[(String, String)]) -> Result<(), Error> {
    let is_named = variables.iter().any(|(name, value)| name == PLACE && !value.trim().is_empty());
    let is_lost = !is_named && has_own(variables, |name| begins_with(name, IDENTITY));
    if is_lost && matches!(place, Location::Bucket { .. }) { Err(Error::UnnamedPlace(place.clone())) } else { Ok(()) }
}

fn own(variables: &[(String, String)]) -> impl Iterator<Item = (&str, &str)> {
    variables.iter().filter_map(|(name, value)| Some((name.strip_prefix(OWN)?, value.as_str())))
}

fn has_own(variables: &[(String, String)], is_meant: impl Fn(&str) -> bool) -> bool {
    own(variables).any(|(name, value)| is_meant(name) && !value.trim().is_empty())
}

fn begins_with(name: &str, beginnings: &[&str]) -> bool {
    beginnings.iter().any(|beginning| name.starts_with(beginning))
}
