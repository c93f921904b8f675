//! Tells a bucket's own answers from those of a gateway in front of it, such as a page that says "back soon".
//!
//! **Invariant:** an answer is taken only from the address that was asked, and a success only in the form that S3 gives.
//! The S3 client by itself follows redirects, and takes any page for a stored write, an empty list or an object.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use tower_http::follow_redirect::RequestUri;
use url::Url;

use crate::{clock::Dates, hedging::Hedged};

/// Makes clients for which a gateway's answer is a failure.
#[derive(Debug, Default)]
pub(crate) struct Connector {
    /// Whether any of its clients has had an answer.
    is_answered: Arc<AtomicBool>,
    pub dates: Dates,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(Hedged::connect(options)?, self.is_answered.clone(), self.dates.clone())))
    }
}

#[derive(Debug)]
struct Checked(HttpClient, Arc<AtomicBool>, Dates);

impl Checked {
    /// Tells the S3 client which failures to retry.
    fn reclassify(&self, error: HttpError) -> HttpError {
        match error.kind() {
            // An address that has never answered is more likely wrong than briefly down, and no work is lost yet.
            HttpErrorKind::Connect if !self.1.load(Relaxed) => HttpError::new(HttpErrorKind::Unknown, error),
            // Every request of an archive's is safe to repeat.
            HttpErrorKind::Interrupted | HttpErrorKind::Timeout => HttpError::new(HttpErrorKind::Request, error),
            _ => error,
        }
    }
}

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (method, asked) = (request.method().clone(), request.uri().clone());
        let response = self.0.execute(request).await.map_err(|error| self.reclassify(error))?;
        self.1.store(true, Relaxed);
        // The client has no setting that stops redirects, but it tells where they led.
        let answerer = response.extensions().get::<RequestUri>();
        if answerer.is_none_or(|it| Url::parse(&it.0.to_string()) != Url::parse(&asked.to_string())) {
            return Err(refusal("the request was redirected"));
        }
        self.2.note(&response);
        if !response.status().is_success() {
            return Ok(response);
        }
        let asks_for = |what| asked.query().is_some_and(|query| query.split('&').any(|it| it == what));
        let element = match method.as_str() {
            "GET" if asks_for("list-type=2") => Some("ListBucketResult"),
            // A directory bucket gives out credentials of its own.
            "GET" if asks_for("session") => Some("Credentials"),
            "GET" | "HEAD" => return object(response),
            "POST" => Some("DeleteResult"),
            _ => None,
        };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if element.map_or(text.trim().is_empty(), |element| text.contains(element)) {
            Ok(HttpResponse::from_parts(head, body.into()))
        } else {
            Err(refusal(PAGE))
        }
    }
}

const PAGE: &str = "a page came in place of the store's answer";

/// Every object has an `ETag`, and none of an archive's is HTML. A page that is neither is left to the reader's checks.
fn object(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
    let is_page = header("etag").is_none() || header("content-type").is_some_and(|it| it.contains("html"));
    if is_page { Err(refusal(PAGE)) } else { Ok(response) }
}

/// The request may have taken effect, and is retried.
fn refusal(why: &'static str) -> HttpError {
    HttpError::new(HttpErrorKind::Request, std::io::Error::other(why))
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;

    use super::*;

    /// Answers every request with this, and no header.
    #[derive(Debug)]
    struct Says(&'static str);

    #[async_trait]
    impl HttpService for Says {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let mut response = HttpResponse::new(String::from(self.0).into());
            response.extensions_mut().insert(RequestUri(request.uri().clone()));
            Ok(response)
        }
    }

    #[tokio::test]
    async fn a_directory_buckets_session_is_not_taken_for_a_page() {
        let ask = async |body| {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.uri_mut() = "https://ledger.example/?session".parse().unwrap();
            Checked(HttpClient::new(Says(body)), Arc::default(), Dates::default()).call(request).await
        };
        ask("<CreateSessionResult><Credentials></Credentials></CreateSessionResult>").await.unwrap();
        assert!(ask("Back soon").await.is_err());
    }
}
