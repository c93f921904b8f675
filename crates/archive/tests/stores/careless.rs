//! A small server that speaks S3, and can be told to break a rule that safety rests on.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
};

#[derive(Default)]
pub struct State {
    /// By their names in the bucket.
    pub objects: BTreeMap<String, Vec<u8>>,
    /// Whether it ignores `If-None-Match`.
    pub overwrites: bool,
    /// If set, the names that it has found absent, and goes on calling so, as a cache may.
    pub cached_misses: Option<BTreeSet<String>>,
    /// The header lines of every request.
    pub headers: BTreeSet<String>,
}

pub struct Server {
    /// Of its one bucket.
    pub url: String,
    state: Arc<Mutex<State>>,
}

impl Server {
    pub fn start() -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = Server { url: format!("http://{}/ledger", listener.local_addr().unwrap()), state: Arc::default() };
        let state = server.state.clone();
        thread::spawn(move || {
            for (stream, state) in listener.incoming().flatten().map(|stream| (stream, state.clone())) {
                thread::spawn(move || answer(stream, &state));
            }
        });
        server
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

fn answer(mut stream: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty())));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let Some((request, headers)) = head.split_first() else { return Ok(()) };
    let (status, body) = state.lock().unwrap().answer(request, headers, body);
    let mut reply = format!("HTTP/1.1 {status} \r\nETag: \"1\"\r\nContent-Length: {}\r\n", body.len()).into_bytes();
    reply.extend(b"Connection: close\r\n\r\n".iter().chain(body.iter().filter(|_| !request.starts_with("HEAD"))));
    stream.write_all(&reply)
}

impl State {
    fn answer(&mut self, request: &str, headers: &[String], body: Vec<u8>) -> (u16, Vec<u8>) {
        self.headers.extend(headers.iter().cloned());
        let request = request.replace("%2F", "/").replace("%3D", "=");
        let [method, target, _] = Vec::from_iter(request.split(' '))[..] else { return (400, Vec::new()) };
        let name = target.trim_start_matches("/ledger").trim_start_matches('/');
        let is_conditional = headers.iter().any(|line| line.starts_with("if-none-match")) && !self.overwrites;
        let is_cached_miss = self.cached_misses.as_ref().is_some_and(|misses| misses.contains(name));
        match (method, self.objects.get(name)) {
            ("GET", _) if name.starts_with('?') => (200, self.list(&name[1..]).into()),
            ("PUT", Some(_)) if is_conditional => (412, Vec::new()),
            ("PUT", _) => {
                self.objects.insert(name.into(), body);
                (200, Vec::new())
            }
            ("GET" | "HEAD", Some(object)) if !is_cached_miss => (200, object.clone()),
            ("GET" | "HEAD", _) => {
                self.cached_misses.iter_mut().for_each(|misses| _ = misses.insert(name.into()));
                (404, b"<Error><Code>NoSuchKey</Code></Error>".into())
            }
            _ => (400, Vec::new()),
        }
    }

    fn list(&self, query: &str) -> String {
        let parameter = |name| query.split('&').find_map(|pair| pair.strip_prefix(name));
        let (prefix, after) = (parameter("prefix=").unwrap_or(""), parameter("start-after=").unwrap_or(""));
        let (mut objects, mut folders) = (String::new(), BTreeSet::new());
        for (name, object) in self.objects.iter().filter(|(name, _)| name.starts_with(prefix) && name.as_str() > after)
        {
            match name[prefix.len()..].split_once('/').filter(|_| parameter("delimiter=").is_some()) {
                Some((folder, _)) => {
                    folders.insert(format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"));
                }
                None => {
                    let (size, date) = (object.len(), "<LastModified>2027-01-01T00:00:00Z</LastModified>");
                    objects += &format!("<Contents><Key>{name}</Key><Size>{size}</Size>{date}</Contents>");
                }
            }
        }
        format!("<ListBucketResult>{objects}{}</ListBucketResult>", String::from_iter(folders))
    }
}
