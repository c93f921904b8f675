//! A gateway in front of an S3 server may answer 404, a redirect or a page by itself while that server is away, or pass only small requests.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use archive::{Archive, Error};

use crate::{CLUSTER, in_folder, s3::CREDENTIALS};

/// An archive whose every request gets the status and the body that `choose` gives for its first line and the length of its own body.
fn behind(choose: impl Fn(&str, u64) -> (u16, String) + Send + 'static) -> Archive {
    behind_with("ETag: \"1\"", choose)
}

fn behind_with(headers: &'static str, choose: impl Fn(&str, u64) -> (u16, String) + Send + 'static) -> Archive {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/ledger", listener.local_addr().unwrap());
    let answer = move |mut stream: TcpStream| -> io::Result<()> {
        let mut reader = BufReader::new(&stream);
        let head = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let (status, body) = choose(&head[0], io::copy(&mut reader.take(length.unwrap_or(0)), &mut io::sink())?);
        let length = body.len();
        write!(stream, "HTTP/1.1 {status} \r\n{headers}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n{body}")
    };
    thread::spawn(move || listener.incoming().for_each(|stream| _ = stream.and_then(&answer)));
    let credentials = CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
    Archive::with_variables(url.parse().unwrap(), CLUSTER, credentials).unwrap()
}

fn answered_with(body: &'static str) -> Archive {
    behind(|_, _| (404, body.into()))
}

#[tokio::test]
async fn a_probe_fails_where_only_requests_of_one_packet_pass() {
    let passing = |most| {
        behind(move |line, length| match length <= most {
            true if line.contains("list-type") => (200, "<ListBucketResult></ListBucketResult>".into()),
            true if line.starts_with("PUT") => (200, String::new()),
            true => (200, format!("{CLUSTER:016x}\n")),
            false => (400, String::new()),
        })
    };
    passing(u64::MAX).probe(1).await.unwrap();
    assert!(passing(1_500).probe(1).await.is_err());
}

#[tokio::test]
async fn only_the_stores_own_404_means_that_an_archive_has_no_ancestors() {
    let folder = tempfile::tempdir().unwrap();
    let restored = in_folder(folder.path(), CLUSTER + 1);
    restored.claim().await.unwrap();
    for page in ["", "default backend - 404"] {
        assert!(restored.descend_from(&answered_with(page)).await.is_err(), "{page:?} was taken for the store's word");
    }
    restored.descend_from(&answered_with("<Error><Code>NoSuchKey</Code></Error>")).await.unwrap();
}

#[tokio::test]
async fn a_bare_404_counts_only_if_a_listing_agrees() {
    let listing = |key: &'static str| {
        let dated = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
        let listed = format!("<ListBucketResult><Contents><Key>{key}</Key>{dated}</Contents></ListBucketResult>");
        behind(move |line, _| if line.contains("list-type") { (200, listed.clone()) } else { (404, String::new()) })
    };
    let folder = tempfile::tempdir().unwrap();
    let restored = in_folder(folder.path(), CLUSTER + 1);
    restored.claim().await.unwrap();
    assert!(restored.descend_from(&listing("ancestors")).await.is_err(), "a listed object was taken for absent");
    restored.descend_from(&listing("cluster")).await.unwrap();
}

const PAGE: &str = "<html><body><h1>Back soon</h1></body></html>";

/// It passes the check of the archive's owner, which comes before most requests, and gives the rest to `choose`.
fn after_the_check(headers: &'static str, choose: impl Fn(&str) -> (u16, &'static str) + Send + 'static) -> Archive {
    behind_with(headers, move |line, _| match choose(line) {
        _ if line.starts_with("GET /ledger/cluster ") => (200, format!("{CLUSTER:016x}\n")),
        (status, body) => (status, body.into()),
    })
}

#[tokio::test]
async fn a_write_is_not_stored_by_a_redirect_or_a_page() {
    let write = async |status, page| {
        let archive = after_the_check("ETag: \"1\"\r\nLocation: /page", move |line| match line {
            _ if line.contains("list-type") => (200, "<ListBucketResult></ListBucketResult>"),
            _ if line.contains(" /page ") => (200, page),
            _ => (status, page),
        });
        archive.probe(1).await
    };
    write(200, "").await.unwrap();
    for (status, page) in [(200, PAGE), (200, "ok"), (303, PAGE), (303, ""), (302, ""), (307, "")] {
        assert!(write(status, page).await.is_err(), "{status} and {page:?} were taken for a stored write");
    }
}

/// Bug 2061.
#[tokio::test]
async fn a_deletion_that_is_denied_within_a_200_is_no_outage() {
    let listed = "<ListBucketResult><Contents><Key>backups/20270105-061800-123/part</Key><Size>1</Size>\
                  <LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
    let delete = async |code| {
        let error = format!("<Key>backups/20270105-061800-123/part</Key><Code>{code}</Code><Message>No</Message>");
        let result = &*format!("<DeleteResult><Error>{error}</Error></DeleteResult>").leak();
        let choose = move |line: &str| (200, if line.contains("?delete") { result } else { listed });
        after_the_check("ETag: \"1\"", choose).delete_backup("20270105-061800-123".parse().unwrap()).await
    };
    let results = (delete("AccessDenied").await, delete("InternalError").await);
    assert!(matches!(results, (Err(Error::Denied(_)), Err(Error::Unreachable(_)))), "{results:?}");
}

#[tokio::test]
async fn a_page_is_not_an_empty_list_of_marks() {
    let empty = "<ListBucketResult></ListBucketResult>";
    let marks = async |status, page| {
        let choose = move |line: &str| (if line.contains(" /page ") { 200 } else { status }, page);
        after_the_check("ETag: \"1\"\r\nLocation: /page", choose).marks(ledger::MarkQuery::ALL).await
    };
    assert!(marks(200, empty).await.unwrap().is_empty());
    for (status, page) in [(200, PAGE), (302, PAGE), (302, empty)] {
        assert!(marks(status, page).await.is_err(), "{status} and {page:?} were taken for the bucket's list");
    }
}

#[tokio::test]
async fn a_page_is_not_an_object() {
    for headers in ["ETag: \"1\"\r\nContent-Type: text/html", "Content-Type: text/plain"] {
        let checked = behind_with(headers, |_, _| (200, PAGE.into())).verify().await;
        assert!(matches!(checked, Err(Error::Unreachable(_))), "{headers:?} gave {checked:?}");
    }
    let folder = tempfile::tempdir().unwrap();
    let restored = in_folder(folder.path(), CLUSTER + 1);
    restored.claim().await.unwrap();
    assert!(restored.descend_from(&behind(|_, _| (200, "Back soon".into()))).await.is_err());
    restored.descend_from(&behind(|_, _| (200, "s3://ledger/1\n/srv/archive\n".into()))).await.unwrap();
}

/// A list of one object. If `is_cut`, it says that there are more.
fn list_of(key: &str, size: u64, is_cut: bool) -> String {
    let object = format!("<Key>{key}</Key><Size>{size}</Size><LastModified>2027-01-01T00:00:00Z</LastModified>");
    let more = if is_cut { "<NextContinuationToken>more</NextContinuationToken>" } else { "" };
    format!("<ListBucketResult><Contents>{object}</Contents>{more}</ListBucketResult>")
}

#[tokio::test]
async fn neither_a_blank_page_nor_a_web_sites_404_hides_the_ancestors() {
    let parent = |size, (status, page): (u16, &'static str)| {
        behind(move |line, _| match line.contains("list-type") {
            true => (200, list_of("ancestors", size, false)),
            false => (status, page.into()),
        })
    };
    let folder = tempfile::tempdir().unwrap();
    let restored = in_folder(folder.path(), CLUSTER + 1);
    restored.claim().await.unwrap();
    for answer in [(200, ""), (404, "<html><li>Code: NoSuchKey</li></html>")] {
        assert!(restored.descend_from(&parent(14, answer)).await.is_err(), "{answer:?} was taken for the store's word");
    }
    restored.descend_from(&parent(0, (200, ""))).await.unwrap();
}

#[tokio::test]
async fn a_bare_404_takes_one_page_of_a_listing() {
    let parent = behind(|line, _| match line.contains("start-after=ancestor") && !line.contains("continuation") {
        true => (200, list_of("cluster", 17, true)),
        false => (404, String::new()),
    });
    let folder = tempfile::tempdir().unwrap();
    let restored = in_folder(folder.path(), CLUSTER + 1);
    restored.claim().await.unwrap();
    restored.descend_from(&parent).await.unwrap();
}

#[tokio::test]
async fn a_page_in_place_of_the_owner_does_not_show_that_there_is_no_archive() {
    let owner = behind(|_, _| (200, "Back soon".into())).owner().await;
    assert!(matches!(owner, Err(Error::BadLineage(..))), "{owner:?}");
}

/// Bug 113. Its first page ends before the object, whatever it is asked to start after. The rest of a busy day would outlast a read.
#[tokio::test]
async fn a_bare_404_takes_one_page_at_a_store_that_ignores_where_to_start() {
    let parent = behind(|line, _| match line.contains("list-type") && !line.contains("continuation") {
        true if line.contains("prefix=ancestors") => (200, "<ListBucketResult></ListBucketResult>".into()),
        true => (200, list_of("a", 1, true)),
        false => (404, String::new()),
    });
    let folder = tempfile::tempdir().unwrap();
    let restored = in_folder(folder.path(), CLUSTER + 1);
    restored.claim().await.unwrap();
    assert!(restored.descend_from(&parent).await.is_ok(), "a bare 404 took more than a page");
}

#[tokio::test]
async fn a_write_that_only_a_gateway_has_acknowledged_is_not_stored() {
    for blank in [(200, ""), (404, "<Error><Code>NoSuchKey</Code></Error>")] {
        let archive = after_the_check("ETag: \"1\"", move |line| match line {
            _ if line.starts_with("PUT") => (200, ""),
            _ if line.contains("list-type") => (200, "<ListBucketResult></ListBucketResult>"),
            _ if line.contains("/history/") || line.contains("/revoked/") => blank,
            _ => (404, "<Error><Code>NoSuchKey</Code></Error>"),
        });
        assert!(archive.write(crate::file(1), crate::oddities()).await.is_err());
        assert!(archive.write_revocations(&[wire::Fingerprint([1; 32])]).await.is_err());
    }
}
