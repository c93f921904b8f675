//! Two ends of TLS, with no socket between them.

use access::{Authority, Keyring, Membership, Rotation, RotationProbes, RotationStep, Tls};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// With `ca`, it trusts that authority, though its own certificate is from another.
fn node(ca: Option<&Authority>) -> (Membership, Authority, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority(dir.path().into());
    authority.make_secrets().and_then(|()| authority.certify(&[])).unwrap();
    ca.iter().for_each(|theirs| _ = std::fs::copy(theirs.ca(), authority.node().join("ca.pem")).unwrap());
    (Membership::read(&authority.node()).unwrap(), authority, dir)
}

/// A link from one node, and the other's end of it.
fn ends(from: &Membership, to: &Membership) -> [Tls; 2] {
    [Tls::client(from.links.as_ref().unwrap()).unwrap(), Tls::server(&to.servers.as_ref().unwrap().frames).unwrap()]
}

/// The ends speak in turn, the client first. Gives all that each heard, and its first error.
fn converse(
    mut ends: [Tls; 2],
    said: &[u8],
    piece: usize,
    mut meddle: impl FnMut(usize, &mut Vec<u8>),
) -> [(Vec<u8>, Option<String>); 2] {
    let mut results = [(Vec::new(), None), (Vec::new(), None)];
    for turn in 0..4 {
        let (from, to) = (turn % 2, 1 - turn % 2);
        let mut bytes = if turn < 2 { said.to_vec() } else { Vec::new() };
        if ends[from].seal(&mut bytes, 0).is_ok() {
            meddle(turn, &mut bytes);
            let (heard, failure) = &mut results[to];
            for error in bytes.chunks(piece).filter_map(|piece| ends[to].open(piece, heard).err()) {
                failure.get_or_insert(error.to_string());
            }
        }
    }
    results
}

/// A hello may lawfully come in many records.
fn fragment(bytes: &[u8], size: usize) -> Vec<u8> {
    let (hello, rest) = bytes[5..].split_at(u16::from_be_bytes([bytes[3], bytes[4]]).into());
    let records = hello.chunks(size).flat_map(|part| [&bytes[..3], &[0, part.len() as u8], part].concat());
    records.chain(rest.iter().copied()).collect()
}

#[test]
fn all_that_is_said_arrives_in_any_pieces_even_if_said_before_the_handshake() {
    let (node, long) = (node(None).0, Vec::from_iter((0..200_000u32).map(|number| (number % 251) as u8)));
    for piece in [7, 1460, 1 << 20] {
        assert!(converse(ends(&node, &node), &long, piece, |_, _| {}) == [(long.clone(), None), (long.clone(), None)]);
    }
}

#[test]
fn whoever_has_another_clusters_certificate_is_refused_and_is_told_so() {
    let (ours, authority, _dir) = node(None);
    let theirs = node(Some(&authority)).0;
    for (ends, impostor) in [(ends(&theirs, &ours), 0), (ends(&ours, &theirs), 1)] {
        let results = converse(ends, b"pay", 1460, |_, _| {});
        assert!(results.iter().all(|(heard, error)| heard.is_empty() && error.is_some()), "{results:?}");
        assert!(results[impostor].1.as_ref().unwrap().contains("alert"), "{results:?}");
    }
}

#[test]
fn no_meddling_causes_a_panic_or_changes_what_is_heard() {
    let (node, seed) = (node(None).0, rand::random());
    println!("seed {seed}");
    let mut rng = SmallRng::seed_from_u64(seed);
    for _ in 0..3_000 {
        let (when, piece) = (rng.random_range(0..4), [3, 100, 1 << 16][rng.random_range(0..3)]);
        let meddle = |turn, bytes: &mut Vec<u8>| {
            if turn < 2 && bytes.first() == Some(&22) && rng.random() {
                *bytes = fragment(bytes, rng.random_range(1..50));
            }
            if turn == when && !bytes.is_empty() {
                // Lengths and kinds are near the start.
                let place = rng.random_range(0..bytes.len()) >> rng.random_range(0..6);
                match rng.random_range(0..4) {
                    0 => bytes.truncate(place),
                    1 => bytes.extend_from_within(..place),
                    2 => bytes.insert(place, rng.random()),
                    _ => bytes[place] = rng.random(),
                }
            }
        };
        let results = converse(ends(&node, &node), b"pay", piece, meddle);
        assert!(results.iter().all(|(heard, _)| heard.is_empty() || heard == b"pay"));
    }
}

#[test]
fn a_folder_that_has_lost_a_file_is_not_given_new_secrets() {
    for lost in ["node/secret", "ca.pem"] {
        let (_, authority, dir) = node(None);
        let irreplaceable = || ["admin.token", "ca.key"].map(|file| std::fs::read(dir.path().join(file)).unwrap());
        let before = irreplaceable();
        std::fs::remove_file(dir.path().join(lost)).unwrap();
        assert!(authority.make_secrets().and_then(|()| authority.certify(&[])).is_err(), "{lost}");
        assert!(irreplaceable() == before, "{lost}");
    }
}

fn can_link(from: &Membership, to: &Membership) -> bool {
    converse(ends(from, to), b"hello", 4096, |_, _| ())
        .iter()
        .all(|(heard, error)| heard == b"hello" && error.is_none())
}

#[test]
fn every_authority_in_a_bundle_is_trusted_however_its_files_were_joined() {
    let nodes = [node(None), node(None)];
    let pems = nodes.each_ref().map(|(_, authority, _)| std::fs::read_to_string(authority.ca()).unwrap());
    for between in ["\n", "", "\r\n\u{feff}", "\n\n# the new one\n"] {
        let [old, new] = nodes.each_ref().map(|(_, authority, _)| {
            std::fs::write(authority.node().join("ca.pem"), [pems[0].trim(), &pems[1]].join(between)).unwrap();
            Membership::read(&authority.node()).unwrap()
        });
        assert!(can_link(&old, &new) && can_link(&new, &old), "{between:?}");
    }
}

#[test]
fn nodes_accept_each_other_if_they_are_at_most_one_step_of_a_rotation_apart() {
    let (first, authority, _dir) = node(None);
    let (rotation, mut nodes) = (Rotation(authority), vec![first]);
    for step in [RotationStep::Prepare, RotationStep::Switch, RotationStep::Distrust, RotationStep::Retire] {
        rotation.take(step).unwrap();
        nodes.push(Membership::read(&rotation.0.node()).unwrap());
    }
    let accepts =
        |host: usize, guest: usize| Keyring::new(&nodes[host]).is_nodes_secret(nodes[guest].secret().unwrap());
    for (one, other) in (0..5_usize).flat_map(|one| (0..5).map(move |other| (one, other))) {
        let found = [can_link(&nodes[one], &nodes[other]), accepts(one, other) && accepts(other, one)];
        // Each is accepted from the first step, shown from this one, and the only one from the next.
        let agree = |shown: usize| {
            let (behind, ahead) = (one.min(other), one.max(other));
            !(behind == 0 && ahead >= shown || behind < shown && ahead > shown)
        };
        assert_eq!(found, [agree(2), agree(3)], "{one} and {other}");
        assert_eq!(found == [true; 2], one.abs_diff(other) <= 1, "{one} and {other}");
    }
}

#[test]
fn no_step_of_a_rotation_shows_the_new_secret_to_whoever_has_the_old_credentials() {
    let (old, authority, _dir) = node(None);
    let (rotation, mut step) = (Rotation(authority), RotationStep::Prepare);
    while step != RotationStep::Finish {
        rotation.take(step).unwrap();
        let (node, probes) = (Membership::read(&rotation.0.node()).unwrap(), rotation.probes().unwrap());
        let RotationProbes { old_secret, old_certificate, new_certificate, new_secret } = probes;
        for caller in [node.credentials, old_secret, old_certificate, new_certificate, new_secret] {
            let ends = [Tls::client(caller.tls().unwrap()), Tls::server(&old.servers.as_ref().unwrap().http)];
            let said = caller.secret().reveal().as_bytes();
            let [_, (heard, _)] = converse(ends.map(Result::unwrap), said, 1 << 20, |_, _| {});
            assert!(heard.is_empty() || heard == old.secret().unwrap().reveal().as_bytes(), "after `{step}`");
        }
        step = step.next();
    }
}

#[test]
fn the_program_with_four_steps_cannot_go_on_with_a_rotation() {
    let (_, authority, _dir) = node(None);
    let rotation = Rotation(authority);
    for step in [RotationStep::Prepare, RotationStep::Switch] {
        rotation.take(step).unwrap();
        let noted = std::fs::read_to_string(rotation.0.0.join("rotation/step")).unwrap();
        // That is how it reads the file.
        assert!(noted.trim().parse::<RotationStep>().is_err());
        assert_eq!(rotation.last_step().unwrap(), step);
    }
}

#[test]
fn a_write_that_fails_leaves_nothing_that_a_second_run_takes_as_made() {
    for file in ["admin.token", "node/secret", "ca.key", "ca.pem", "node/ca.pem", "node/node.key", "node/node.pem"] {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority(dir.path().into());
        let make = || authority.make_secrets().and_then(|()| authority.certify(&[]));
        std::fs::create_dir(authority.node()).unwrap();
        std::os::unix::fs::symlink("/dev/full", dir.path().join(format!("{file}.new"))).unwrap();
        assert!(make().is_err() && !dir.path().join(file).exists(), "{file}");
        make().unwrap();
        let node = Membership::read(&authority.node()).unwrap();
        assert!(can_link(&node, &node), "{file}");
    }
}

#[test]
fn credentials_that_windows_saved_mean_the_same() {
    let utf_16 = |text: String| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for encode in [String::into_bytes, utf_16] {
        let (clean, authority, _dir) = node(None);
        for file in std::fs::read_dir(authority.node()).unwrap().map(|file| file.unwrap().path()) {
            let text = std::fs::read_to_string(&file).unwrap().replace('\n', "\r\n");
            std::fs::write(file, encode(format!("\u{feff}{text}"))).unwrap();
        }
        let saved = Membership::read(&authority.node()).unwrap();
        assert!(can_link(&clean, &saved) && saved.first_token == clean.first_token);
        assert_eq!(saved.credentials.secret().reveal(), clean.credentials.secret().reveal());
    }
}

#[test]
fn an_unusable_file_or_host_is_named() {
    for file in ["ca.pem", "node.pem", "node.key", "secret", "admin.sha256"] {
        let (_, authority, _dir) = node(None);
        std::fs::write(authority.node().join(file), "something else").unwrap();
        assert!(Membership::read(&authority.node()).err().unwrap().to_string().contains(file));
    }
    let (_, authority, _dir) = node(None);
    for host in ["a.test:7101", "https://a.test", "a.test b.test", "[::1]"] {
        assert!(authority.certify(&[host.into()]).unwrap_err().to_string().contains(host));
    }
    authority.certify(&["*.a.test", "ledger_1", "::1", "10.0.0.1"].map(String::from)).unwrap();
}
