//! As much of S3 as an archive uses, in memory. It records each request, and can be told to fail some.

use std::{
    collections::{BTreeMap, HashMap},
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
};

use archive::Archive;
use url::Url;

use crate::{CLUSTER, s3::CREDENTIALS};

pub struct Memory {
    url: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    pub objects: BTreeMap<String, Vec<u8>>,
    /// The method of each request, with `LIST` for a listing.
    pub requests: Vec<String>,
    /// Each distinct request is answered with each of these statuses in turn before it is served. At 0 the connection is closed.
    pub failures: Vec<u16>,
    /// So many of the next requests get no answer for a minute.
    pub hangs: usize,
    pub attempts: HashMap<String, usize>,
    /// Whether it lists in no order, as a directory bucket does.
    pub is_unordered: bool,
}

impl Memory {
    /// With an archive that has been claimed.
    pub async fn start() -> Memory {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/bucket/ledger", listener.local_addr().unwrap());
        let memory = Memory { url, state: Arc::default() };
        let state = memory.state.clone();
        thread::spawn(move || listener.incoming().for_each(|stream| _ = stream.and_then(|it| answer(it, &state))));
        memory.archive().claim().await.unwrap();
        memory
    }

    /// As another process would reach it.
    pub fn archive(&self) -> Archive {
        let credentials = CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
        Archive::with_variables(self.url.parse().unwrap(), CLUSTER, credentials).unwrap()
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// The methods of the requests that this work makes.
    pub async fn requests_of(&self, work: impl Future) -> Vec<String> {
        self.state().requests.clear();
        work.await;
        std::mem::take(&mut self.state().requests)
    }
}

fn answer(mut stream: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty())));
    let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; header("content-length: ").map_or(0, |length| length.parse().unwrap())];
    reader.read_exact(&mut body)?;
    let Some(line) = head.first() else { return Ok(()) };
    if state.lock().unwrap().hangs > 0 {
        state.lock().unwrap().hangs -= 1;
        thread::spawn(move || (thread::sleep(std::time::Duration::from_secs(60)), stream));
        return Ok(());
    }
    let (mut status, mut body) = state.lock().unwrap().serve(line, header("if-none-match: ").is_some(), body);
    let mut headers = String::from("ETag: \"1\"\r\nConnection: close\r\n");
    if let (200, Some((first, last))) = (status, header("range: bytes=").and_then(|range| range.split_once('-'))) {
        headers += &format!("Content-Range: bytes {first}-{last}/{}\r\n", body.len());
        (status, body) = (206, body[first.parse().unwrap()..=last.parse().unwrap()].to_vec());
    }
    let head = format!("HTTP/1.1 {status} \r\n{headers}Content-Length: {}\r\n\r\n", body.len());
    if status == 0 { Ok(()) } else { stream.write_all(&[head.into_bytes(), body].concat()) }
}

impl State {
    fn serve(&mut self, line: &str, is_conditional: bool, body: Vec<u8>) -> (u16, Vec<u8>) {
        let [method, target, _] = Vec::from_iter(line.split(' '))[..] else { panic!("{line:?} is no request") };
        let url = Url::parse(&format!("http://localhost{target}")).unwrap();
        let query = HashMap::from_iter(url.query_pairs().into_owned());
        let (key, text) =
            (url.path().trim_start_matches("/bucket/").replace("%3D", "="), String::from_utf8_lossy(&body));
        let method = if query.contains_key("list-type") { "LIST" } else { method };
        self.requests.push(method.into());
        let attempts = self.attempts.entry(format!("{line}{text}")).or_default();
        *attempts += 1;
        if let Some(&status) = self.failures.get(*attempts - 1) {
            return (status, "<Error><Code>SlowDown</Code></Error>".into());
        }
        match method {
            "LIST" => (200, self.list(&query).into()),
            "PUT" if is_conditional && self.objects.contains_key(&key) => (412, Vec::new()),
            "PUT" => {
                self.objects.insert(key, body);
                (200, Vec::new())
            }
            "POST" => {
                let keys = text.split("<Key>").skip(1).map(|rest| rest.split_once("</Key>").unwrap().0);
                let keys = keys.inspect(|key| drop(self.objects.remove(*key)));
                let deleted = String::from_iter(keys.map(|key| format!("<Deleted><Key>{key}</Key></Deleted>")));
                (200, format!("<DeleteResult>{deleted}</DeleteResult>").into())
            }
            _ => self.objects.get(&key).map_or((404, "<Code>NoSuchKey</Code>".into()), |object| (200, object.clone())),
        }
    }

    fn list(&self, query: &HashMap<String, String>) -> String {
        let (prefix, number) = (&query["prefix"], |name, or| query.get(name).map_or(or, |it| it.parse().unwrap()));
        let row = |(key, object): (&String, &Vec<u8>)| match key[prefix.len()..].split_once('/') {
            Some((folder, _)) if query.contains_key("delimiter") => {
                format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            }
            _ => format!(
                "<Contents><Key>{key}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
                object.len()
            ),
        };
        let objects = self.objects.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(prefix));
        let mut rows = Vec::from_iter(objects.map(row));
        rows.dedup();
        if self.is_unordered {
            rows.sort_by_key(|row| crc32fast::hash(row.as_bytes()));
        }
        let start = number("continuation-token", 0);
        let end = rows.len().min(start + number("max-keys", 1000));
        let more = (end < rows.len()).then(|| format!("<NextContinuationToken>{end}</NextContinuationToken>"));
        format!("<ListBucketResult>{}{}</ListBucketResult>", rows[start..end].concat(), more.unwrap_or_default())
    }
}
