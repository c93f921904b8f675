//! As much of S3 as an archive uses: one bucket, with conditional writes, ranges, and listings in order and in pages.
//!
//! **Invariant:** an object's file is whole before the index has its key, and only the index says what exists.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    ops::Bound,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use axum::{
    extract::Query,
    http::{Method, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use serde::Deserialize;

pub const NAME: &str = "bucket";
const MAX_PAGE: usize = 1000;
/// The archive compares none.
const ETAG: (header::HeaderName, &str) = (header::ETAG, "\"1\"");

pub struct Bucket {
    folder: PathBuf,
    listing_lag: Duration,
    index: Mutex<BTreeMap<String, Object>>,
}

#[derive(Clone, Copy)]
struct Object {
    size: u64,
    written: SystemTime,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
struct Listing {
    prefix: String,
    delimiter: Option<String>,
    start_after: String,
    /// The last key of the page before.
    continuation_token: String,
    max_keys: Option<usize>,
}

impl Bucket {
    pub fn new(folder: PathBuf, listing_lag: Duration) -> Bucket {
        Bucket { folder, listing_lag, index: Mutex::default() }
    }

    pub fn serve(&self, head: &Parts, body: &[u8]) -> io::Result<Response> {
        let path = decode(head.uri.path());
        let key = path.strip_prefix('/').and_then(|it| it.strip_prefix(NAME)).map(|it| it.trim_start_matches('/'));
        let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        match (&head.method, key.filter(|key| !key.split('/').any(|part| part == ".."))) {
            (_, None) => Ok(error(StatusCode::NOT_FOUND, "NoSuchBucket")),
            (&Method::GET, Some("")) => Ok(self.list(&Query::try_from_uri(&head.uri).map_err(io::Error::other)?.0)),
            (&Method::POST, Some("")) => self.delete(&String::from_utf8_lossy(body)),
            (&Method::GET | &Method::HEAD, Some(key)) => self.get(key, header(header::RANGE)),
            (&Method::PUT, Some(key)) => self.put(key, body, header(header::IF_NONE_MATCH).is_some()),
            _ => Ok(error(StatusCode::NOT_IMPLEMENTED, "NotImplemented")),
        }
    }

    fn get(&self, key: &str, range: Option<&str>) -> io::Result<Response> {
        let (file, Object { size, written }) = match self.index().get(key) {
            Some(&object) => (File::open(self.folder.join(key))?, object),
            None => return Ok(error(StatusCode::NOT_FOUND, "NoSuchKey")),
        };
        let range = range.and_then(|range| range.strip_prefix("bytes=")?.split_once('-'));
        let range = range.and_then(|(first, last)| first.parse::<u64>().ok().zip(last.parse::<u64>().ok()));
        let (start, end) = range.map_or((0, size), |(first, last)| (first, size.min(last.saturating_add(1))));
        if range.is_some() && start >= end {
            return Ok(error(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange"));
        }
        let mut contents = vec![0; (end - start) as usize];
        file.read_exact_at(&mut contents, start)?;
        let modified = [(header::LAST_MODIFIED, httpdate::fmt_http_date(written))];
        let part = range.map(|_| [(header::CONTENT_RANGE, format!("bytes {start}-{}/{size}", end - 1))]);
        let status = if part.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        Ok((status, [ETAG], modified, [(header::CONTENT_LENGTH, contents.len())], part, contents).into_response())
    }

    fn put(&self, key: &str, contents: &[u8], must_be_new: bool) -> io::Result<Response> {
        let path = self.folder.join(key);
        fs::create_dir_all(path.parent().unwrap_or(&self.folder))?;
        let mut staged = tempfile::NamedTempFile::new_in(&self.folder)?;
        staged.write_all(contents)?;
        let mut index = self.index();
        if must_be_new && index.contains_key(key) {
            return Ok(error(StatusCode::PRECONDITION_FAILED, "PreconditionFailed"));
        }
        staged.persist(path)?;
        index.insert(key.into(), Object { size: contents.len() as u64, written: SystemTime::now() });
        Ok([ETAG].into_response())
    }

    fn delete(&self, request: &str) -> io::Result<Response> {
        let mut deleted = String::new();
        for (key, _) in request.split("<Key>").skip(1).filter_map(|rest| rest.split_once("</Key>")) {
            if let mut index = self.index()
                && index.remove(key).is_some()
            {
                fs::remove_file(self.folder.join(key))?;
            }
            deleted += &format!("<Deleted><Key>{key}</Key></Deleted>");
        }
        Ok(format!("<DeleteResult>{deleted}</DeleteResult>").into_response())
    }

    /// An archive's keys have no character that XML would escape.
    fn list(&self, Listing { prefix, delimiter, start_after, continuation_token, max_keys }: &Listing) -> Response {
        let (index, listed_until) = (self.index(), SystemTime::now() - self.listing_lag);
        let after = start_after.max(continuation_token);
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let objects =
            index.range::<String, _>((start, Bound::Unbounded)).take_while(|(key, _)| key.starts_with(prefix));
        let (mut rows, mut last_key, mut more) = (Vec::new(), after, String::new());
        for (key, object) in objects.filter(|(_, it)| self.listing_lag.is_zero() || it.written <= listed_until) {
            let row = match key[prefix.len()..].split_once('/').filter(|_| delimiter.is_some()) {
                Some((folder, _)) => format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"),
                None => format!(
                    "<Contents><Key>{key}</Key><Size>{}</Size><LastModified>{}</LastModified></Contents>",
                    object.size,
                    humantime::format_rfc3339_millis(object.written)
                ),
            };
            if rows.last() != Some(&row) {
                if rows.len() == max_keys.unwrap_or(MAX_PAGE) {
                    more = format!("<NextContinuationToken>{last_key}</NextContinuationToken>");
                    break;
                }
                rows.push(row);
            }
            last_key = key;
        }
        // The client expects rows of one kind to be next to each other.
        rows.sort_by_key(|row| row.starts_with("<CommonPrefixes>"));
        format!("<ListBucketResult>{}{more}</ListBucketResult>", rows.concat()).into_response()
    }

    fn index(&self) -> MutexGuard<'_, BTreeMap<String, Object>> {
        self.index.lock().expect("a thread panicked while it held this lock")
    }
}

pub fn error(status: StatusCode, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code></Error>")).into_response()
}

pub fn decode(text: &str) -> String {
    percent_encoding::percent_decode_str(text).decode_utf8_lossy().into()
}
