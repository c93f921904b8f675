//! Our records against those of an ordinary connection of rustls.

use std::io::{Read, Write};

use rustls::{ClientConnection, Connection, ContentType, HandshakeKind, ServerConnection, SupportedCipherSuite};

use super::{record::Keys, *};
use crate::{Authority, Membership};

struct Pair {
    ours: Tls,
    theirs: Connection,
}

fn configs(suite: SupportedCipherSuite) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority(dir.path().into());
    authority.make_secrets().and_then(|()| authority.certify(&[])).unwrap();
    let mut server = ServerConfig::clone(&Membership::read(&authority.node()).unwrap().servers.unwrap().http);
    server.send_tls13_tickets = 2;
    let provider = CryptoProvider { cipher_suites: vec![suite], ..aws_lc_rs::default_provider() };
    let client = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions().unwrap();
    let roots = roots(&std::fs::read_to_string(authority.ca()).unwrap()).unwrap();
    let mut client = client.with_root_certificates(roots).with_no_client_auth();
    client.enable_secret_extraction = true;
    // Tickets then span records.
    server.max_fragment_size = Some(64);
    (client.into(), server.into())
}

impl Pair {
    fn new((client, server): &(Arc<ClientConfig>, Arc<ServerConfig>), we_serve: bool) -> Pair {
        let (ours, theirs) = match we_serve {
            true => (Tls::server(server), ClientConnection::new(client.clone(), node_name()).unwrap().into()),
            false => (Tls::client(client), ServerConnection::new(server.clone()).unwrap().into()),
        };
        let mut pair = Pair { ours: ours.unwrap(), theirs };
        pair.theirs.set_buffer_limit(None);
        for _ in 0..3 {
            pair.tell(&[]).unwrap();
            pair.hear(&[], 1000).unwrap();
        }
        assert!(!pair.ours.is_handshaking() && !pair.theirs.is_handshaking());
        pair
    }

    fn usual() -> Pair {
        Pair::new(&configs(provider().cipher_suites[0]), true)
    }

    fn each() -> impl Iterator<Item = Pair> {
        let suites = aws_lc_rs::ALL_CIPHER_SUITES.iter().filter(|suite| suite.tls13().is_some());
        suites.flat_map(|&suite| [true, false].map(|we_serve| Pair::new(&configs(suite), we_serve)))
    }

    /// Gives what rustls has heard of it.
    fn tell(&mut self, said: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let (mut bytes, mut heard) = ([b"earlier", said].concat(), Vec::new());
        self.ours.seal(&mut bytes, b"earlier".len()).unwrap();
        let mut rest = bytes.strip_prefix(b"earlier").unwrap();
        while !rest.is_empty() {
            self.theirs.read_tls(&mut rest).unwrap();
            self.theirs.process_new_packets()?;
            _ = self.theirs.reader().read_to_end(&mut heard);
        }
        Ok(heard)
    }

    fn hear(&mut self, said: &[u8], piece: usize) -> io::Result<Vec<u8>> {
        let (mut bytes, mut heard) = (Vec::new(), Vec::new());
        self.theirs.writer().write_all(said).unwrap();
        while self.theirs.write_tls(&mut bytes).unwrap() > 0 {}
        bytes.chunks(piece).try_for_each(|piece| self.ours.open(piece, &mut heard)).map(|()| heard)
    }
}

#[test]
fn data_of_any_size_and_changes_of_key_pass_both_ways_with_every_cipher() {
    for mut pair in Pair::each() {
        for (size, piece) in [(1, 1), (300, 7), (16_383, 1460), (16_384, 16_406), (16_385, 1 << 20), (70_000, 9_000)] {
            let said = Vec::from_iter((0..size).map(|number| (number % 251) as u8));
            for _ in 0..2 {
                assert!(pair.hear(&said, piece).unwrap() == said && pair.tell(&said).unwrap() == said, "{size}");
            }
            pair.theirs.refresh_traffic_keys().unwrap();
        }
        assert_eq!(pair.ours.incoming.capacity() + pair.ours.outgoing.capacity(), 0);
    }
}

#[test]
fn an_expanded_key_goes_when_the_key_changes() {
    for mut pair in Pair::each() {
        pair.ours.keep_keys_expanded();
        for _ in 0..3 {
            assert_eq!([pair.hear(b"pay", 100).unwrap(), pair.tell(b"pay").unwrap()], [b"pay"; 2]);
            pair.theirs.refresh_traffic_keys().unwrap();
        }
    }
}

#[test]
fn each_end_can_finish_and_still_be_answered() {
    for mut pair in Pair::each() {
        pair.theirs.send_close_notify();
        pair.hear(&[], 3).unwrap();
        assert!(pair.ours.has_ended());
        pair.ours.end();
        assert_eq!(pair.tell(b"last").unwrap(), b"last");
        assert!(pair.theirs.process_new_packets().unwrap().peer_has_closed());
    }
}

#[test]
fn a_client_resumes_with_a_ticket_that_it_was_sent() {
    let configs = configs(provider().cipher_suites[0]);
    let kinds = [(); 2].map(|()| Pair::new(&configs, false).theirs.handshake_kind().unwrap());
    assert_eq!(kinds, [HandshakeKind::Full, HandshakeKind::Resumed]);
}

fn changes_key_for_next_record(tls: &mut Tls) -> bool {
    let mut bytes = vec![1];
    tls.seal(&mut bytes, 0).unwrap();
    record::whole(&bytes).unwrap().len() < bytes.len()
}

#[test]
fn a_key_is_changed_once_when_the_other_end_asks() {
    let mut pair = Pair::usual();
    pair.theirs.refresh_traffic_keys().unwrap();
    pair.hear(b"a", 100).unwrap();
    assert_eq!([(); 2].map(|()| changes_key_for_next_record(&mut pair.ours)), [true, false]);
}

#[test]
#[ignore = "long"]
fn a_key_is_changed_before_it_has_sealed_more_than_is_safe() {
    let (mut pair, suite) = (Pair::usual(), provider().cipher_suites[0].tls13().unwrap());
    assert!((0..suite.common.confidentiality_limit).any(|_| changes_key_for_next_record(&mut pair.ours)));
}

/// A caller with the right keys sends these records, and then data. Gives whether that was heard.
fn survives(records: &[(ContentType, &[u8])], meddle: impl FnOnce(&mut Vec<u8>)) -> bool {
    let Pair { mut ours, theirs } = Pair::usual();
    let mut keys = Keys::new(theirs.dangerous_extract_secrets().unwrap().tx).unwrap();
    let (mut bytes, mut heard) = (Vec::new(), Vec::new());
    for &(kind, content) in records.iter().chain([&(ContentType::ApplicationData, &b"pay"[..])]) {
        let from = bytes.len();
        bytes.extend_from_slice(content);
        keys.seal(kind, &mut bytes, from).unwrap();
    }
    meddle(&mut bytes);
    let is_open = ours.open(&bytes, &mut heard).is_ok();
    assert!(is_open || ours.open(&[], &mut heard).is_err() && heard.is_empty(), "it went on after an error");
    heard == b"pay"
}

#[test]
fn records_that_the_standard_forbids_end_the_connection() {
    use ContentType::{Alert, ApplicationData, ChangeCipherSpec, Handshake};
    let (padding, empty) = (ContentType::from(0), (ApplicationData, &[][..]));
    for lawful in [&[][..], &[empty; 32], &[(padding, &[23, 0, 0])], &[(Alert, &[1, 90])]] {
        assert!(survives(lawful, |_| {}), "{lawful:?}");
    }
    for ending in [
        &[empty; 33][..],
        &[(ApplicationData, &[1; 16_385])],
        &[(padding, &[0, 0])],
        &[(ChangeCipherSpec, &[1])],
        &[(Alert, &[1, 0])],
        &[(Alert, &[1, 40])],
        &[(Alert, &[1])],
        &[(Alert, &[1, 90, 1, 90])],
        &[(Handshake, &[])],
        &[(Handshake, &[24, 0])],
        &[(Handshake, &[24, 0, 0, 1, 0])],
        &[(Handshake, &[24, 0, 0, 1, 2])],
        &[(Handshake, &[4, 0, 0, 0])],
        &[(Handshake, &[1, 9, 0, 0])],
    ] {
        assert!(!survives(ending, |_| {}), "{ending:?}");
    }
}

#[test]
fn a_record_that_is_altered_repeated_or_left_out_is_noticed() {
    let (empty, length) = ([(ContentType::ApplicationData, &[][..])], 22);
    assert!((0..length).all(|place| !survives(&empty, |bytes| bytes[place] ^= 1)));
    assert!(!survives(&empty, |bytes| drop(bytes.drain(..length))));
    assert!(!survives(&empty, |bytes| *bytes = [&bytes[..length], bytes].concat()));
}
