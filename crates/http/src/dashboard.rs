//! The dashboard's files, from inside the binary. They hold no data: the page asks the API, with its viewer's token.

use std::sync::{Arc, LazyLock};

use axum::{
    Extension,
    extract::Path,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    response::{IntoResponse, Response},
};

use crate::{ConnectionAuth, Problem, Segment};

/// The page may hold an admin's token. So it loads nothing from elsewhere, sends nothing there, and cannot be framed.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../dashboard/", $name)))),*] };
}

const PAGE: &str = include_str!("../dashboard/index.html");
const FILES: &[(&str, &str)] = files![
    "charts.js",
    "dom.js",
    "finding.js",
    "format.js",
    "keyspace.js",
    "lookup.js",
    "main.js",
    "money.js",
    "page.js",
    "penny.svg",
    "style.css",
    "tables.js"
];

/// Where TLS can be had, the page sends no token without it.
pub async fn page(connection: Extension<Arc<ConnectionAuth>>) -> Response {
    static WITH_TLS: LazyLock<String> = LazyLock::new(|| PAGE.replacen("<html", "<html data-offers-tls", 1));
    serve("text/html; charset=utf-8", if connection.is_tls_optional() { &WITH_TLS } else { PAGE })
}

pub async fn file(wanted: Segment) -> Result<Response, Problem> {
    let Path(wanted) = wanted?;
    let (name, text) = FILES.iter().find(|(name, _)| *name == wanted).ok_or_else(Problem::no_such_path)?;
    let media_type = match name.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Ok(serve(media_type, text))
}

fn serve(media_type: &'static str, text: &'static str) -> Response {
    let headers = [
        (CONTENT_TYPE, media_type),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, text).into_response()
}
