//! Makes HTTP clients that share one reading of the system's certificate authorities.
//!
//! By itself each client reads them anew, which takes about 20 ms of a core. A node makes dozens as it starts, and more whenever its
//! store is slow, so a store that is slow for want of cores would stay so.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use object_store::{
    Certificate, ClientConfigKey, ClientOptions,
    client::{HttpClient, HttpConnector, ReqwestConnector},
};

use crate::lock;

/// A reading is used for this long, so an authority that has been added is soon known.
const READING_TTL: Duration = Duration::from_secs(60);

static READING: Mutex<Option<(Instant, Arc<[Certificate]>)>> = Mutex::new(None);

#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let is_as_usual = options.get_config_value(&ClientConfigKey::NoSystemCertificates).as_deref() == Some("false");
        // With none, the client says what is wrong.
        let Some(authorities) = is_as_usual.then(authorities).filter(|it| !it.is_empty()) else {
            return ReqwestConnector::default().connect(options);
        };
        let options = options.clone().with_no_system_certificates(true);
        let options = authorities.iter().cloned().fold(options, ClientOptions::with_root_certificate);
        ReqwestConnector::default().connect(&options)
    }
}

fn authorities() -> Arc<[Certificate]> {
    let mut reading = lock(&READING);
    reading.take_if(|(at, _)| at.elapsed() >= READING_TTL);
    let read = || {
        // The client would refuse them all for one that it cannot parse.
        let usable = rustls_native_certs::load_native_certs().certs.into_iter();
        let usable = usable.filter(|der| rustls::RootCertStore::empty().add(der.clone()).is_ok());
        (Instant::now(), usable.filter_map(|der| Certificate::from_der(&der).ok()).collect())
    };
    reading.get_or_insert_with(read).1.clone()
}

#[cfg(test)]
mod tests {
    use crate::{Archive, Location};

    fn bytes_read() -> u64 {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
    }

    /// A reading may lapse once during the test, so the cheapest counts.
    #[test]
    fn a_further_client_of_a_bucket_reads_no_certificates() {
        let costs = [(); 3].map(|()| {
            let (before, endpoint) = (bytes_read(), Some("https://127.0.0.1:1".into()));
            Archive::new(Location::Bucket { endpoint, bucket: "bucket".into(), prefix: String::new() }, 1).unwrap();
            bytes_read() - before
        });
        assert!(costs.iter().any(|&bytes| bytes < 1000), "{costs:?}");
    }
}
