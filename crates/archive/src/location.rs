//! Where an archive is.
//!
//! **Invariant:** requests go to the host and the bucket that the location names, whatever the environment says.

use std::{collections::BTreeMap, fmt, io::ErrorKind, path::PathBuf, str::FromStr, sync::Arc};

use ledger::Invalid;
use object_store::{
    ClientOptions,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting},
    client::{DnsFuture, DnsResolver},
};
use rand::seq::SliceRandom;

use crate::{Error, folder::Folder, store::Store};

/// A folder, `s3://BUCKET/PREFIX`, or `http(s)://HOST/BUCKET/PREFIX` for any other server that speaks S3.
/// Credentials and the region come from the usual `AWS_*` variables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    Bucket { endpoint: Option<String>, bucket: String, prefix: String },
}

impl Location {
    /// The same place, named so that any process finds it.
    pub fn absolute(&self) -> std::io::Result<Location> {
        Ok(if let Location::Folder(folder) = self {
            Location::Folder(std::path::absolute(folder)?)
        } else {
            self.clone()
        })
    }

    /// A folder takes requests only while it holds the archive of `cluster`, or with none, of any cluster.
    /// A bucket is reached with [its own variables](crate::variables), whichever way has led to it.
    pub(crate) fn connect(&self, cluster: Option<u64>, variables: &[(String, String)]) -> Result<Store, Error> {
        #[cfg(test)]
        if let Some(store) = crate::simulation::store::connect(self) {
            return Ok(store);
        }
        Ok(match self {
            // Links are resolved once, so that a node still finds its fence when one is pointed at the successor's archive.
            Location::Folder(folder) => match folder.canonicalize() {
                Ok(folder) => Store::folder(Folder::new(&folder, cluster)),
                Err(error) if error.kind() == ErrorKind::NotFound => return Err(Error::NoArchive(self.clone())),
                Err(error) => return Err(Error::Unreachable(format!("{self}: {error}"))),
            },
            Location::Bucket { endpoint, bucket, prefix } => {
                Store::bucket(s3_settings(endpoint.as_deref(), bucket, crate::variables::at(self, variables))?, prefix)?
            }
        })
    }
}

/// The variables supply only what the location leaves open. One that is empty counts as not set.
fn s3_settings(
    endpoint: Option<&str>,
    bucket: &str,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<AmazonS3Builder, Error> {
    let mut s3 = AmazonS3Builder::new().with_client_options(ClientOptions::new().with_dns_resolver(Arc::new(Resolver)));
    s3 = s3.with_http_connector(crate::authorities::Connector);
    // In sorted order `AWS_ENDPOINT_URL` overrides `AWS_ENDPOINT`, whichever was exported first.
    for (name, value) in BTreeMap::from_iter(variables) {
        if name.starts_with("AWS_")
            && !value.trim().is_empty()
            && let Ok(setting) = name.to_ascii_lowercase().parse()
        {
            s3 = s3.with_config(setting, value.trim());
        }
    }
    let s3 = s3.with_bucket_name(bucket);
    match endpoint {
        Some(endpoint) => at_host(s3, endpoint),
        None => ensure_bucket_is_used(&s3, bucket).map(|()| s3),
    }
}

/// The client's own resolver starts afresh for each attempt, so a look-up that outlasts the timeout would never be used.
#[derive(Debug)]
struct Resolver;

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let name = format!("{host}:0");
        Box::pin(async move {
            let mut addresses = Vec::from_iter(dial::resolve(&name).await?.iter().map(|address| address.ip()));
            addresses.shuffle(&mut rand::rng());
            Ok(addresses)
        })
    }
}

/// Overrides every setting that takes part in a request's URL or its route.
fn at_host(s3: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder, Error> {
    // The services that give out credentials are elsewhere, and may be reachable only through a proxy.
    let s3 = s3.with_s3_express(false);
    let credentials = s3.clone().build()?.credentials().clone();
    Ok(s3
        .with_credentials(credentials)
        .with_config(Setting::S3Endpoint, endpoint)
        .with_virtual_hosted_style_request(false)
        .with_allow_http(endpoint.starts_with("http:"))
        // The client ignores `HTTP_PROXY` and its like only if it has a proxy of its own, so it gets one that serves no host.
        .with_proxy_url(endpoint)
        .with_proxy_excludes("*,0.0.0.0/0,::/0"))
}

/// With virtual-hosted requests, the client takes the bucket from the endpoint's host, and ignores the one that was named.
fn ensure_bucket_is_used(s3: &AmazonS3Builder, bucket: &str) -> Result<(), Error> {
    let get = |setting| s3.get_config_value(&setting);
    let is_off = |value: String| matches!(&*value.to_ascii_lowercase(), "0" | "false" | "off" | "no" | "n");
    match get(Setting::S3Endpoint).or(get(Setting::Endpoint)) {
        Some(endpoint)
            if !get(Setting::VirtualHostedStyleRequest).is_none_or(is_off)
                && !endpoint.contains(&format!("://{bucket}.")) =>
        {
            Err(Error::Unreachable(format!(
                "AWS_VIRTUAL_HOSTED_STYLE_REQUEST makes {endpoint} the bucket, in place of {bucket}; unset that variable"
            )))
        }
        _ => Ok(()),
    }
}

impl FromStr for Location {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let invalid = Invalid("an archive is a folder, s3://BUCKET/PREFIX, or http(s)://HOST/BUCKET/PREFIX");
        let (endpoint, path) = match text.split_once("://") {
            None if !text.is_empty() => return Ok(Location::Folder(text.into())),
            Some(("s3", path)) => (None, path),
            Some((scheme @ ("http" | "https"), rest)) => {
                let (host, path) = rest.split_once('/').filter(|(host, _)| !host.is_empty()).ok_or(invalid)?;
                if host.contains('@') {
                    return Err(Invalid("an archive's URL is logged, so give its credentials in the AWS_* variables"));
                }
                (Some(format!("{scheme}://{host}")), path)
            }
            _ => return Err(invalid),
        };
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let location = Location::Bucket { endpoint, bucket: bucket.into(), prefix: prefix.into() };
        (!bucket.is_empty()).then_some(location).ok_or(invalid)
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Location::Folder(folder) => folder.display().fmt(f),
            Location::Bucket { endpoint: Some(endpoint), bucket, prefix } => write!(f, "{endpoint}/{bucket}/{prefix}"),
            Location::Bucket { endpoint: None, bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_prints_as_it_was_written() {
        for text in ["data/archive", "/srv/archive", "s3://ledger/eu/1", "http://127.0.0.1:9000/ledger/"] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        for text in ["", "s3://", "gs://ledger", "http://host", "http:///ledger", "https://host/", "https://a:b@host/c"]
        {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }
}
