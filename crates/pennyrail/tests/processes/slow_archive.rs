//! An archive that is slow costs time, and not service.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use crate::{
    backups::{archive, back_up, contents, forgetful},
    harness::{Bench, PROGRAM},
    rollback::wait_until_archived,
};

/// A node first gives a listing 5 seconds.
const LISTING_TIME: Duration = Duration::from_millis(5_500);
const KEYS: [&str; 2] = ["AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=key"];

/// How long the request for this target takes, if it is slow.
type Delay = fn(&str) -> Option<Duration>;

/// Serves a folder as a bucket. It refuses every request while a file of that name, with the extension `refuses`, exists.
fn answer(mut stream: TcpStream, folder: &Path, delay: Delay) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty())));
    let mut body =
        vec![0; head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let Some(target) = head.first().and_then(|line| line.split(' ').nth(1)) else { return Ok(()) };
    let target = target.replace("%2F", "/").replace("%3D", "=");
    thread::sleep(delay(&target).unwrap_or_default());
    let path = folder.join(target.trim_start_matches("/bucket/"));
    let (status, body) = match target.split(['?', '&']).find_map(|pair| pair.strip_prefix("prefix=")) {
        _ if folder.with_extension("refuses").exists() => (503, Vec::new()),
        Some(prefix) => (200, list(folder, prefix).into()),
        None if target.contains("list-type=2") => (200, list(folder, "").into()),
        None if head.iter().any(|line| line == "if-none-match: *") && path.exists() => (412, Vec::new()),
        None if head[0].starts_with("PUT") => {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, body))?;
            (200, Vec::new())
        }
        None => fs::read(path).map_or((404, "<Code>NoSuchKey</Code>".into()), |object| (200, object)),
    };
    let date = Command::new("date").env("LC_ALL", "C").args(["-u", "+%a, %d %b %Y %T GMT"]).output()?.stdout;
    write!(stream, "HTTP/1.1 {status} \r\nDate: {}\r\n", String::from_utf8_lossy(&date).trim())?;
    write!(stream, "ETag: \"1\"\r\nContent-Length: {}\r\nConnection: close\r\n\r\n", body.len())?;
    stream.write_all(&body)
}

fn list(folder: &Path, prefix: &str) -> String {
    let files = match folder.join(prefix) {
        path if path.is_dir() => contents(&path),
        path => Vec::from_iter(fs::read(&path).ok().map(|bytes| (path, bytes))),
    };
    let rows = files.iter().map(|(path, bytes)| {
        let (key, size) = (path.strip_prefix(folder).unwrap().display(), bytes.len());
        format!(
            "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        )
    });
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(rows))
}

/// Gives the bucket's address.
fn serve(folder: PathBuf, delay: Delay) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}/bucket", listener.local_addr().unwrap());
    thread::spawn(move || {
        thread::scope(|scope| {
            listener.incoming().flatten().for_each(|stream| _ = scope.spawn(|| answer(stream, &folder, delay)))
        })
    });
    address
}

fn start_with_keys(bench: &mut Bench) {
    let node = &mut bench.cluster.nodes[0];
    node.command.splice(..0, ["env"].into_iter().chain(KEYS).map(String::from));
    node.start().unwrap();
}

fn start_on_a_bucket(bench: &mut Bench, delay: Delay) {
    let (address, node) = (serve(archive(bench), delay), &mut bench.cluster.nodes[0]);
    let flag = node.command.iter().position(|word| word == "--archive").unwrap();
    node.command[flag + 1] = address;
    start_with_keys(bench);
}

/// The check of the owner takes a third request. It is quick here, and these two take as long as three of 11 seconds.
#[test]
#[ignore = "long"]
fn a_backup_succeeds_though_the_requests_for_one_part_take_over_30_seconds() {
    let mut bench = Bench::start(1);
    bench.cluster.nodes[0].kill();
    start_on_a_bucket(&mut bench, |target| {
        (target.starts_with("/bucket/backups/") && !target.ends_with("manifest"))
            .then_some(Duration::from_millis(16_500))
    });
    bench.pay(1);
    back_up(&bench);
}

#[test]
#[ignore = "long"]
fn a_shard_serves_after_a_power_cut_though_its_archive_is_slower_than_a_nodes_first_timeout() {
    let mut bench = forgetful(1);
    bench.pay(1);
    wait_until_archived(&bench);
    bench.cluster.nodes[0].lose_power().unwrap();
    start_on_a_bucket(&mut bench, |target| target.contains("prefix=marks/").then_some(LISTING_TIME));

    bench.pay(1);
    wait_until_archived(&bench);
}

/// A look at the fence retries those refusals for 20 seconds or more.
#[test]
#[ignore = "long"]
fn payments_go_on_after_a_pause_of_every_node_while_the_bucket_refuses_requests() {
    pause_beside_a_bucket_that_refuses(false);
}

/// No look of the new run has found the fence. The node has kept its lease.
#[test]
#[ignore = "long"]
fn so_do_they_if_the_node_has_restarted_since_the_bucket_began_to_refuse() {
    pause_beside_a_bucket_that_refuses(true);
}

fn pause_beside_a_bucket_that_refuses(restarts: bool) {
    let mut bench = Bench::start(1);
    bench.cluster.nodes[0].kill();
    let folder = bench.dir.path().join("fence");
    let words = [PROGRAM, "fence", "--move-to", &serve(folder.clone(), |_| None), "--archive"];
    assert!(Command::new("env").args(KEYS).args(words).arg(archive(&bench)).status().unwrap().success());
    start_with_keys(&mut bench);
    bench.pay(1);
    fs::write(folder.with_extension("refuses"), "").unwrap();
    if restarts {
        bench.cluster.nodes[0].kill();
        bench.cluster.nodes[0].start().unwrap();
    }
    bench.cluster.nodes[0].pause().unwrap();
    thread::sleep(Duration::from_secs(4));
    bench.cluster.nodes[0].resume().unwrap();
    bench
        .pay_within(1, Duration::from_secs(if restarts { 10 } else { 15 }))
        .remove(0)
        .expect("the payment has waited for the look");
}
