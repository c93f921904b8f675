//! A gateway in front of an S3 server may answer 404 by itself while that server is away.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use archive::Archive;

use crate::{CLUSTER, in_folder, s3::CREDENTIALS};

/// An archive for which every request gets a 404 with this body.
fn answered_with(body: &'static str) -> Archive {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/ledger", listener.local_addr().unwrap());
    let answer = move |mut stream: TcpStream| -> io::Result<()> {
        BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).for_each(drop);
        write!(stream, "HTTP/1.1 404 \r\nContent-Length: {}\r\nConnection: close\r\n\r\n{body}", body.len())
    };
    thread::spawn(move || listener.incoming().for_each(|stream| _ = stream.and_then(answer)));
    let credentials = CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
    Archive::with_variables(url.parse().unwrap(), CLUSTER, credentials).unwrap()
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
