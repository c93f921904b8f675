//! Some servers that speak S3 ignore `If-None-Match`, and replace the object.

use std::{
    collections::HashMap,
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use archive::{Archive, Error};

use crate::s3::CREDENTIALS;

type Objects = HashMap<String, Vec<u8>>;

/// Starts such a server, which only gets and puts, and gives the URL of its bucket.
fn start(mut objects: Objects) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/ledger", listener.local_addr().unwrap());
    thread::spawn(move || listener.incoming().for_each(|stream| _ = stream.and_then(|it| answer(it, &mut objects))));
    url
}

fn answer(mut stream: TcpStream, objects: &mut Objects) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty())));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let (status, body) = match Vec::from_iter(head[0].split(' '))[..] {
        ["PUT", path, _] => {
            objects.insert(path.into(), body);
            (200, &[][..])
        }
        ["GET", path, _] => {
            objects.get(path).map_or((404, &b"<Error><Code>NoSuchKey</Code></Error>"[..]), |object| (200, object))
        }
        _ => (501, &[][..]),
    };
    write!(stream, "HTTP/1.1 {status} \r\nETag: \"1\"\r\nContent-Length: {}\r\nConnection: close\r\n\r\n", body.len())?;
    stream.write_all(body)
}

fn open(url: &str, cluster: u64) -> Archive {
    let credentials = CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
    Archive::with_variables(url.parse().unwrap(), cluster, credentials).unwrap()
}

#[tokio::test]
async fn the_archive_of_a_cluster_that_is_there_already_is_not_taken_by_another() {
    let url = start([("/ledger/cluster".into(), b"0000000000000001\n".into())].into());
    let claimed = open(&url, 2).claim().await;
    open(&url, 1).verify().await.expect("another cluster has taken the archive");
    assert!(matches!(claimed, Err(Error::Foreign(_))));
}

#[tokio::test]
async fn no_cluster_is_founded_there() {
    let archive = open(&start(Objects::new()), 1);
    assert!(archive.claim().await.is_err_and(|error| error.to_string().contains("If-None-Match")));
    assert!(matches!(archive.verify().await, Err(Error::NotShared(_))));
}
