//! A real S3 server, with versioning on.

use std::{
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use archive::Archive;
use futures_util::future::try_join_all;

use crate::{
    CLUSTER, disasters, gives_back_exactly_what_was_written,
    marks::{mark, read, shards},
    s3::Port,
};

/// Both the access key and the secret.
const KEY: &str = "only-a-test";
const START_TIMEOUT: Duration = Duration::from_secs(60);

struct Minio {
    process: Child,
    bucket: String,
    _held: (tempfile::TempDir, Port),
}

impl Minio {
    fn start() -> Minio {
        let (folder, port) = (tempfile::tempdir().unwrap(), Port::reserve());
        let mut command = Command::new("minio");
        let address = format!("127.0.0.1:{}", port.number);
        command.args(["server", "--address", &address]).arg(folder.path().join("data")).env("HOME", folder.path());
        command.envs([("MINIO_ROOT_USER", KEY), ("MINIO_ROOT_PASSWORD", KEY)]);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        let process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("`minio` is not on PATH");
        let (minio, began) =
            (Minio { process, bucket: format!("http://{address}/ledger"), _held: (folder, port) }, Instant::now());
        while minio.curl("", &["-X", "PUT"]).is_none() {
            assert!(began.elapsed() < START_TIMEOUT, "MinIO has made no bucket");
            std::thread::sleep(Duration::from_millis(100));
        }
        let versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        minio.curl("?versioning=", &["-X", "PUT", "--data-binary", versioning]).expect("versioning is still off");
        minio
    }

    /// Sends a request about the bucket for which the archive's client has no call.
    fn curl(&self, query: &str, arguments: &[&str]) -> Option<String> {
        let mut curl = Command::new("curl");
        curl.args([
            "--fail",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            &format!("{KEY}:{KEY}"),
        ]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--header", "Content-Type: application/xml"]);
        let output =
            curl.args(arguments).arg(format!("{}{query}", self.bucket)).output().expect("`curl` is not on PATH");
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    /// The versions under a prefix, and the delete markers.
    fn versions(&self, prefix: &str) -> [usize; 2] {
        let listed = self.curl(&format!("?prefix={}&versions=", prefix.replace('/', "%2F")), &[]).unwrap();
        assert!(listed.contains("<IsTruncated>false"));
        ["<Version>", "<DeleteMarker>"].map(|element| listed.matches(element).count())
    }

    fn archive(&self, prefix: &str, cluster: u64) -> Archive {
        let credentials = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name.into(), KEY.into()));
        Archive::with_variables(format!("{}/{prefix}", self.bucket).parse().unwrap(), cluster, credentials).unwrap()
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[tokio::test]
#[ignore = "needs `minio` and `curl` on PATH"]
async fn a_versioned_bucket_keeps_files_and_survives_a_disaster() {
    let minio = Minio::start();
    gives_back_exactly_what_was_written(&minio.archive("eu", CLUSTER)).await;
    disasters::survives_a_disaster([1, 2, 3].map(|n| minio.archive(&format!("us/{n}"), n))).await;
}

#[tokio::test]
#[ignore = "needs `minio` and `curl` on PATH"]
async fn marks_leave_no_delete_marker_in_a_versioned_bucket() {
    let minio = Minio::start();
    let (archive, reader, shards) = (minio.archive("eu", CLUSTER), minio.archive("eu", CLUSTER), shards(2));
    archive.claim().await.unwrap();
    for round in 1..=40 {
        let marks = Vec::from_iter(shards.iter().map(|&prefix| mark(prefix, 3, 1000 * round)));
        archive.put_mark(marks[0]).await.unwrap();
        try_join_all(marks[1..].iter().map(|&mark| archive.put_idle_mark(mark, 1000))).await.unwrap();
        for mark in marks {
            assert_eq!(read(&reader, mark.prefix).await.into_iter().max(), Some(mark));
        }
    }
    assert_eq!(minio.versions("eu/marks/keys")[1], 0);
    assert_eq!(minio.versions("eu/marks/tree/")[1], 0);
    // The idle shards' first round is in the tree, and each later one is one object of one sheet.
    assert_eq!(minio.versions("eu/marks/sheets/"), [39, 0]);
}
