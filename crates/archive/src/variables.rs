//! Which variables a place is reached with. A third place may be in another region, or with another provider. So in the bucket that
//! `PENNYRAIL_FENCE` names, each `PENNYRAIL_FENCE_AWS_*` takes the place of its `AWS_*`. `PENNYRAIL_SECOND_FENCE` works alike.
//!
//! **Invariant:** a place that has credentials of its own is sent none of the archive's, and its own go to no other server.

use std::collections::BTreeMap;

use crate::{Error, Location};

const PLACE: &str = "PENNYRAIL_FENCE";
const SECOND_PLACE: &str = "PENNYRAIL_SECOND_FENCE";
const PRIMARY: &str = "PENNYRAIL_PRIMARY";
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

pub(crate) fn at(location: &Location, variables: &[(String, String)]) -> BTreeMap<String, String> {
    let is_there = |place: &&str| {
        let named = variables.iter().rfind(|(name, _)| name == place).and_then(|(_, it)| it.trim().parse().ok());
        matches!((location, named), (Location::Bucket { endpoint: at, bucket: name, .. }, Some(Location::Bucket { endpoint, bucket, .. }))
            if (at, name) == (&endpoint, &bucket))
    };
    match [PLACE, SECOND_PLACE].into_iter().find(is_there) {
        Some(place) => overridden(variables, place),
        None => variables.iter().cloned().collect(),
    }
}

/// For the archive that a standby follows, and its ancestors.
pub(crate) fn of_primary(variables: &[(String, String)]) -> Vec<(String, String)> {
    overridden(variables, PRIMARY).into_iter().collect()
}

/// Variables that work together are replaced together.
fn overridden(variables: &[(String, String)], place: &str) -> BTreeMap<String, String> {
    let mut all = BTreeMap::from_iter(variables.iter().cloned());
    if has_own(variables, place, |name| begins_with(name, IDENTITY)) {
        all.retain(|name, _| !begins_with(name, IDENTITY) && !begins_with(name, ENCRYPTION));
    }
    if has_own(variables, place, |name| SERVER.contains(&name)) {
        all.retain(|name, _| !SERVER.contains(&name.as_str()));
    }
    all.extend(own(variables, place).map(|(name, value)| (name.into(), value.into())));
    all
}

/// Fails if a bucket that is meant for the fence would get the archive's credentials, only because nothing says whose the others are.
pub(crate) fn check_named(location: &Location, variables: &[(String, String)]) -> Result<(), Error> {
    let is_named = |place: &str| variables.iter().any(|(name, value)| name == place && !value.trim().is_empty());
    let is_lost = |&place: &&str| !is_named(place) && has_own(variables, place, |name| begins_with(name, IDENTITY));
    match [PLACE, SECOND_PLACE].into_iter().find(is_lost) {
        Some(place) if matches!(location, Location::Bucket { .. }) => Err(Error::UnnamedPlace(location.clone(), place)),
        _ => Ok(()),
    }
}

fn own<'a>(variables: &'a [(String, String)], place: &str) -> impl Iterator<Item = (&'a str, &'a str)> {
    variables
        .iter()
        .filter_map(move |(name, value)| Some((name.strip_prefix(place)?.strip_prefix('_')?, value.as_str())))
}

fn has_own(variables: &[(String, String)], place: &str, is_meant: impl Fn(&str) -> bool) -> bool {
    own(variables, place).any(|(name, value)| is_meant(name) && !value.trim().is_empty())
}

fn begins_with(name: &str, beginnings: &[&str]) -> bool {
    beginnings.iter().any(|beginning| name.starts_with(beginning))
}
