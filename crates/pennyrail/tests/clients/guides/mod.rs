//! Runs the examples in the manual as they are written, in the order in which an operator would.
//!
//! Each script in this folder is a walk through some pages. `machines.sh` stands in for their machines and systemd.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use crate::{
    examples::{ROOT, blocks, path_with_program},
    packages::driver::installed,
    s3,
};

const WALKS: [&str; 5] = ["operate", "restore", "recover", "pay", "regions"];
const LANGUAGES: [&str; 4] = ["sh\n", "console\n", "python\n", "ts\n"];

/// The examples that no walk runs: a page, some words of the example, and what runs it instead.
const RUN_ELSEWHERE: [[&str; 3]; 8] = [
    ["cloud", "helm install", "nothing, since it needs Kubernetes. `chart` runs the pods as processes"],
    ["lost-requests", "pennyrail pause", "processes::lost_requests"],
    ["rotate", "./keys", "processes::rotation"],
    ["analytics", "polars", "drills::analyst"],
    ["upgrade", "bench/rolling-upgrade", "a run by hand, since it needs the last release's program"],
    ["performance", "evening-rush", "a run by hand, since it fills a large machine"],
    ["scenarios", "pennyrail demo", "the tests of drills, at a smaller scale"],
    ["scenarios", "drill prepare", "the tests of drills, with a scenario of their own"],
];

/// Each example, with the name of its page.
fn examples() -> Vec<(String, String)> {
    let folders = ["docs/guides", "docs/concepts", "docs/reference", "clients"];
    let files = folders.iter().flat_map(|folder| Path::new(ROOT).join(folder).read_dir().unwrap());
    let pages = files.map(|file| file.unwrap().path()).filter(|path| path.extension().is_some_and(|it| it == "md"));
    let of_page = |path: PathBuf| {
        let (page, text) = (path.file_stem().unwrap().to_str().unwrap(), fs::read_to_string(&path).unwrap());
        let blocks = LANGUAGES.iter().flat_map(|language| blocks(&text, language));
        Vec::from_iter(blocks.map(|block| (page.to_owned(), block.to_owned())))
    };
    pages.flat_map(of_page).collect()
}

/// Moves the manual's addresses to a part of loopback that goes with a reserved port, and its paths into a folder.
fn localize(text: &str, port: &s3::Port) -> String {
    let network = format!("127.{}.{}", port.number >> 8, port.number & 0xff);
    let addresses =
        [(0, 1), (1, 2), (9, 9)].map(|(subnet, tens)| (format!("10.0.{subnet}."), format!("{network}.{tens}")));
    let paths = ["/etc/", "/var/lib/", "/usr/local/"].map(|path| (path.into(), format!("$MACHINE_ROOT{path}")));
    let keys =
        ["my-key-id", "my-secret"].into_iter().zip(s3::CREDENTIALS).map(|(old, (_, new))| (old.into(), new.into()));
    addresses.into_iter().chain(paths).chain(keys).fold(text.into(), |text, (old, new)| text.replace(&old, &new))
}

/// Returns the numbers of the examples that it ran.
fn walk(name: &str, examples: &[(String, String)]) -> Vec<usize> {
    let (folder, port) = (tempfile::tempdir().unwrap(), s3::Port::reserve());
    let home = folder.path();
    let write = |file: &str, text: &str| fs::write(home.join(file), localize(text, &port)).unwrap();
    for folder in ["examples", "docs/guides", "s3/my-bucket", "s3/far-bucket", "s3/standby-bucket"] {
        fs::create_dir_all(home.join(folder)).unwrap();
    }
    for (number, (page, text)) in examples.iter().enumerate() {
        write(&format!("examples/{page}.{number:03}"), text);
    }
    write("docs/guides/pennyrail.service", include_str!("../../../../../docs/guides/pennyrail.service"));
    write("machines.sh", include_str!("machines.sh"));
    write("walk.sh", &fs::read_to_string(format!("{ROOT}/crates/pennyrail/tests/clients/guides/{name}.sh")).unwrap());

    let _server = s3::Server::start(&home.join("s3"), &port);
    let (base_port, _ports) = server::local::reserve_any(10).unwrap();
    let mut bash = Command::new("timeout");
    bash.args(["600", "bash", "-eo", "pipefail", "-c", "exec 2>&1; . ./machines.sh; . ./walk.sh"]).current_dir(home);
    bash.env_clear().env("HOME", home).env("PATH", path_with_program()).env("PACKAGES", installed());
    bash.env("BASE_PORT", base_port.to_string()).envs(s3::CREDENTIALS).env("AWS_ALLOW_HTTP", "true");
    let output = bash.env("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", port.number)).output().unwrap();
    assert!(output.status.success(), "{}\nthe walk `{name}` failed", String::from_utf8_lossy(&output.stdout));
    fs::read_to_string(home.join("ran")).unwrap().lines().map(|number| number.parse().unwrap()).collect()
}

#[test]
#[ignore = "long; needs Linux, curl, jq, Python and Node.js"]
fn every_example_in_the_manual_works() {
    let examples = &examples();
    let ran: BTreeSet<_> = thread::scope(|scope| {
        let walks = WALKS.map(|name| scope.spawn(move || walk(name, examples)));
        walks.into_iter().flat_map(|walk| walk.join().unwrap()).map(|number| &examples[number]).collect()
    });
    for example @ (page, text) in examples {
        let is_elsewhere = RUN_ELSEWHERE.iter().any(|[name, words, _]| page == name && text.contains(words));
        assert!(ran.contains(example) || is_elsewhere, "no walk runs this example of {page}.md:\n{text}");
    }
}
