//! Where an archive is.

use std::{fmt, io::ErrorKind, path::PathBuf, str::FromStr, sync::Arc, time::Duration};

use ledger::Invalid;
use object_store::{RetryConfig, aws::AmazonS3Builder, prefix::PrefixStore};

use crate::{Error, folder::Folder, gateway, store::Store};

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
    pub(crate) fn connect(
        &self,
        cluster: Option<u64>,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Store, Error> {
        Ok(match self {
            // Links are resolved once, so that a node still finds its fence when one is pointed at the successor's archive.
            Location::Folder(folder) => match folder.canonicalize() {
                Ok(folder) => Store::Folder(Folder::new(&folder, cluster)),
                Err(error) if error.kind() == ErrorKind::NotFound => return Err(Error::NoArchive(self.clone())),
                Err(error) => return Err(Error::Unreachable(format!("{self}: {error}"))),
            },
            Location::Bucket { endpoint, bucket, prefix } => {
                // Callers try again by themselves, and must soon hear that the store is down.
                let retry = RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(2), ..Default::default() };
                let mut s3 = AmazonS3Builder::new();
                for (name, value) in variables.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
                    if let Ok(setting) = name.to_ascii_lowercase().parse() {
                        s3 = s3.with_config(setting, value);
                    }
                }
                s3 = s3.with_bucket_name(bucket).with_retry(retry);
                if let Some(endpoint) = endpoint {
                    s3 = s3.with_endpoint(endpoint).with_allow_http(endpoint.starts_with("http:"));
                }
                // Credentials may come from services that do not speak S3, so they keep the usual client.
                let credentials = s3.clone().build()?.credentials().clone();
                s3 = s3.with_credentials(credentials).with_http_connector(gateway::Connector);
                Store::Bucket(Arc::new(PrefixStore::new(s3.build()?, prefix.as_str())))
            }
        })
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
