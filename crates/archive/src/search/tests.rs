use std::{collections::BTreeSet, fs, path::Path};

use ledger::*;

use crate::{Archive, Location, file, index::Index};

const NOON: u64 = 1_750_000_000_000;
const PAYMENTS: u64 = 40;
const DEPTH: u8 = 14;

pub fn payment(file: u64, number: u64) -> Record {
    let at = Timestamp(NOON + file * 10_000 + number * 200);
    // Every tenth key is used hours after its date.
    let date = Timestamp(at.0 - if number.is_multiple_of(10) { mix(at.0) % 36_000_000 } else { 3 });
    let (id, from) = (TransferId::new(date, mix(at.0).into()), u128::from(number % 7 + 1).into());
    let reference = if number.is_multiple_of(4) { "fare".into() } else { format!("order {file}/{number}") };
    let terms = Terms { reference: Some(reference.parse().unwrap()), ..Terms::default() };
    let entry = Entry { currency: "PNY".parse().unwrap(), sequence: at.0, balance: 5 };
    let transfer = Transfer { id, from, to: 99.into(), amount: Amount::MIN };
    Record { terms: terms.boxed(), ..Record::new(at, transfer, Fact::Debited(entry, None)) }
}

pub fn name(file: u64) -> FileId {
    FileId::new(Day::of(Timestamp(NOON)), mix(file))
}

pub fn contents(file: u64) -> Contents {
    let previous = file.checked_sub(1).map(name);
    let rows = (0..PAYMENTS).map(|number| Row { record: payment(file, number), previous });
    Contents { pieces: vec![rows.collect()], ..Contents::default() }
}

pub async fn archive(folder: &Path) -> Archive {
    let archive = Archive::new(Location::Folder(folder.into()), 1).unwrap();
    archive.claim().await.unwrap();
    archive
}

/// As format 5 wrote it: with no fingerprints, and nothing under `index/`.
async fn write_old(archive: &Archive, file: u64) {
    let mut bytes = file::encode(name(file), contents(file)).to_vec();
    let index = Index { fingerprints: None, ..Index::parse(name(file), &bytes).unwrap() };
    let footer = u32::from_le_bytes(*bytes[..bytes.len() - 4].last_chunk().unwrap()) as usize + 8;
    bytes.drain(bytes.len() - Index::tail_bytes(&bytes).unwrap()..bytes.len() - footer);
    index.insert_into(&mut bytes);
    archive.store.create(&crate::path(name(file)), bytes.into()).await.unwrap();
}

fn by_reference(text: &str) -> PaymentSearch {
    PaymentSearch::new(SearchTerm::Reference(text.parse().unwrap()))
}

pub async fn assert_finds(archive: &Archive, file: u64) {
    for record in [1, 10, 30].map(|number| payment(file, number)) {
        let reference = record.terms().reference.clone().unwrap();
        for term in [SearchTerm::Key(record.transfer.id), SearchTerm::Reference(reference)] {
            let search = PaymentSearch::new(term);
            let payments = vec![search.judge(&record).unwrap()];
            assert_eq!(
                archive.find_payments(&search, DEPTH).await.unwrap(),
                PaymentPage { payments, ..Default::default() }
            );
        }
    }
}

#[tokio::test]
async fn every_payment_is_found_while_rival_indexers_merge_and_the_runs_stay_few() {
    let folder = tempfile::tempdir().unwrap();
    let (one, other, searcher) =
        (archive(folder.path()).await, archive(folder.path()).await, archive(folder.path()).await);
    one.complete_index().await.unwrap();
    for file in 0..600 {
        one.write(name(file), contents(file)).await.unwrap();
        if file % 8 == 7 {
            let (first, second, ()) =
                tokio::join!(one.tend_index(), other.tend_index(), assert_finds(&searcher, mix(file) % file));
            first.and(second).unwrap();
        }
    }
    let (_, state) = one.index_state().await.unwrap();
    assert!(state.runs.len() < 24 && state.runs.iter().any(|run| run.parts.len() > 1), "{}", state.runs.len());
    assert_eq!(searcher.find_payments(&by_reference("order 600/1"), DEPTH).await.unwrap(), PaymentPage::default());

    // A common reference is paged through, each payment once, even where most pages end for want of time.
    for (accounts, limit) in [(vec![], 200), (vec![99.into()], 170), (vec![5.into()], 200), (vec![8.into()], 1)] {
        let (mut search, mut found) = (PaymentSearch { accounts, limit, ..by_reference("fare") }, Vec::new());
        let all = (0..600).rev().flat_map(|file| (0..PAYMENTS).rev().map(move |number| payment(file, number)));
        let expected = Vec::from_iter(all.filter_map(|record| search.judge(&record)));
        loop {
            let page = searcher.find_payments(&search, DEPTH).await.unwrap();
            found.extend(page.payments);
            search.before = page.next;
            if page.next.is_none() {
                break;
            }
        }
        assert!(found == expected, "{} of {}", found.len(), expected.len());
    }
}

/// Bug 2126. Every file has a key of that second, and its fingerprints rule out all but the oldest.
#[tokio::test]
async fn a_search_that_is_out_of_time_gives_a_cursor_and_goes_on_from_it() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    archive.complete_index().await.unwrap();
    let late = |file| {
        let mut record = payment(file, 1);
        record.transfer.id = TransferId::new(Timestamp(NOON), file.into());
        record
    };
    for file in 0..50 {
        let pieces = vec![vec![Row { record: late(file), previous: None }]];
        archive.write(name(file), Contents { pieces, ..Contents::default() }).await.unwrap();
    }
    let (mut search, mut pages) = (PaymentSearch::new(SearchTerm::Key(late(0).transfer.id)), Vec::new());
    while pages.is_empty() || search.before.is_some() {
        let page = archive.find_payments_until(std::time::Instant::now(), &search, DEPTH).await.unwrap();
        pages.push(page.payments.len());
        search.before = page.next;
    }
    assert_eq!(pages, [0, 0, 0, 1]);
}

/// Bug 2352.
#[tokio::test]
async fn an_older_file_that_is_large_is_indexed_whole_from_its_pieces() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    let bytes = file::encode(
        name(0),
        Contents { pieces: (0..500).flat_map(|it| contents(it).pieces).collect(), ..Contents::default() },
    );
    assert!(bytes.len() > 256 << 10, "it has too few pieces");
    archive.store.create(&crate::path(name(0)), bytes).await.unwrap();
    archive.complete_index().await.unwrap();
    for file in (0..500).step_by(23) {
        let found = archive.find_payments(&by_reference(&format!("order {file}/1")), DEPTH).await.unwrap();
        assert_eq!((found.payments.len(), found.unsearched.map(|it| it.is_indexing)), (1, Some(false)), "{file}");
    }
}

async fn assert_finds_all(archive: &Archive, files: impl Iterator<Item = u64>) {
    for file in files {
        assert_finds(archive, file).await;
    }
}

/// Bug 2040. A backlog of older files once took a change of state for each 32.
#[tokio::test]
async fn older_files_that_are_small_share_a_change_of_state() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    for file in 0..100 {
        write_old(&archive, file).await;
    }
    archive.complete_index().await.unwrap();
    assert_eq!(archive.index_state().await.unwrap().0, 2);
    assert_finds_all(&archive, 0..100).await;
}

/// Bug 2040. A change of state takes a dozen requests in turn.
#[tokio::test]
async fn a_backlog_of_small_files_is_taken_in_by_one_change_of_state() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    archive.complete_index().await.unwrap();
    for file in 0..100 {
        archive.write(name(file), contents(file)).await.unwrap();
    }
    let (before, _) = archive.index_state().await.unwrap();
    archive.tend_index().await.unwrap();
    assert_eq!((archive.index_state().await.unwrap().0, archive.new_files().await.unwrap()), (before + 1, Vec::new()));
    assert_finds_all(&archive, 0..100).await;
}

#[tokio::test]
async fn older_files_are_reported_until_they_are_indexed_and_lost_ones_until_they_are_back() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    for file in (0..70).filter(|&file| file != 33) {
        write_old(&archive, file).await;
    }
    let unsearched = async || archive.find_payments(&by_reference("order 33/1"), DEPTH).await.unwrap().unsearched;
    assert!(unsearched().await.is_some_and(|it| it.is_indexing));

    archive.complete_index().await.unwrap();
    let until = Day(name(0).day().0 + 1).start();
    assert_eq!(unsearched().await, Some(Unsearched { until, is_indexing: false, lost_files: 1 }));
    let later = PaymentSearch { period: Period { since: until, ..Period::ALL }, ..by_reference("order 33/1") };
    assert_eq!(archive.find_payments(&later, DEPTH).await.unwrap(), PaymentPage::default());

    write_old(&archive, 33).await;
    archive.complete_index().await.unwrap();
    assert_finds_all(&archive, 0..70).await;
}

/// Builds the index of these many files while some are away. A node misses the `noted` ones, and shards have the `linked`.
async fn assert_none_is_denied_while_away(count: u64, away: &[u64], noted: &[u64], linked: &[u64]) {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    for file in (0..count).filter(|file| !away.contains(file)) {
        write_old(&archive, file).await;
    }
    archive.check_and_complete_index(async { Ok(linked.iter().copied().map(name).collect()) }, drop).await.unwrap();
    for &file in noted {
        archive.note_missing(name(file)).await.unwrap();
    }
    for &file in away {
        let page = archive.find_payments(&by_reference(&format!("order {file}/1")), DEPTH).await.unwrap();
        assert!(page.unsearched.is_some(), "a false \"not found\" for file {file}");
    }
    for &file in away {
        write_old(&archive, file).await;
    }
    for &file in noted {
        archive.note_found(name(file)).await.unwrap();
    }
    archive.complete_index().await.unwrap();
    assert_finds_all(&archive, away.iter().copied()).await;
}

#[tokio::test]
async fn files_that_only_a_lost_one_names_are_indexed_when_they_are_back() {
    for first in (1..68).step_by(9) {
        assert_none_is_denied_while_away(70, &[first, first + 1], &[], &[]).await;
    }
}

#[tokio::test]
async fn a_newest_file_that_a_node_has_missed_is_reported_and_then_indexed() {
    assert_none_is_denied_while_away(4, &[2, 3], &[3], &[]).await;
}

#[tokio::test]
async fn a_file_that_only_a_shard_names_is_reported() {
    assert_none_is_denied_while_away(4, &[3], &[], &[0, 3]).await;
    assert_none_is_denied_while_away(70, &[68, 69], &[], &[69]).await;
}

/// Bug 2016. The file is dated as if this machine's clock were a day behind.
#[tokio::test]
async fn what_a_search_has_not_covered_does_not_end_at_its_machines_clock() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    let tomorrow = Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 86_400_000);
    let unsearched = async || archive.find_payments(&by_reference("fare"), DEPTH).await.unwrap().unsearched.unwrap();
    assert!(unsearched().await.until > tomorrow, "an index that has read nothing covers nothing");
    archive.complete_index().await.unwrap();
    archive.note_missing(FileId::new(Day::of(tomorrow), 1)).await.unwrap();
    assert_eq!(unsearched().await.until, Day(Day::of(tomorrow).0 + 1).start());
}

#[tokio::test]
async fn a_file_that_only_a_fork_names_is_reported() {
    let folder = tempfile::tempdir().unwrap();
    let archive = archive(folder.path()).await;
    let link = Link { file: name(7), level: 0, start: 0, dates: None, times: None };
    archive.write(name(0), Contents { forks: [(Key(0), vec![link])].into(), ..contents(0) }).await.unwrap();
    archive.complete_index().await.unwrap();
    assert!(archive.find_payments(&by_reference("order 7/1"), DEPTH).await.unwrap().unsearched.is_some());
}

#[tokio::test]
async fn no_damage_to_any_object_gives_a_false_not_found() {
    let source = tempfile::tempdir().unwrap();
    let writer = archive(source.path()).await;
    writer.complete_index().await.unwrap();
    for file in 0..10 {
        writer.write(name(file), contents(file)).await.unwrap();
        writer.tend_index().await.unwrap();
    }
    let objects = writer.store.objects(&"index".into()).await.unwrap();
    let paths = BTreeSet::from_iter(objects.iter().map(|it| it.path.to_string()));
    assert!(["new", "runs", "states-1"].iter().all(|kind| paths.iter().any(|it| it.contains(kind))));
    for (path, is_deleted) in paths.iter().flat_map(|path| [(path, false), (path, path.contains("runs"))]) {
        let folder = tempfile::tempdir().unwrap();
        let archive = archive(folder.path()).await;
        for object in objects.iter().chain(&writer.store.objects(&"history".into()).await.unwrap()) {
            let bytes = writer.store.get(&object.path).await.unwrap().unwrap();
            archive.store.create(&object.path, bytes).await.unwrap();
        }
        let mut bytes = fs::read(folder.path().join(path)).unwrap();
        bytes[3] ^= 1;
        if is_deleted { fs::remove_file(folder.path().join(path)) } else { fs::write(folder.path().join(path), bytes) }
            .unwrap();
        for file in 0..10 {
            let page = archive.find_payments(&by_reference(&format!("order {file}/1")), DEPTH).await.unwrap();
            assert!(page.payments.len() == 1 || page.unsearched.is_some_and(|it| it.is_indexing), "{path}: {page:?}");
        }
        archive.complete_index().await.unwrap();
        for file in 0..10 {
            assert_finds(&archive, file).await;
        }
    }
}

/// Has ten files, of which a run has the first eight. Then it loses the last object in this folder of its index.
async fn assert_none_is_denied_without_the_last_of(kind: &str) {
    let folder = tempfile::tempdir().unwrap();
    let writer = archive(folder.path()).await;
    writer.complete_index().await.unwrap();
    for file in 0..10 {
        writer.write(name(file), contents(file)).await.unwrap();
        writer.tend_index().await.unwrap();
    }
    let objects = fs::read_dir(folder.path().join("index").join(kind)).unwrap();
    fs::remove_file(objects.map(|it| it.unwrap().path()).max().unwrap()).unwrap();
    let searcher = archive(folder.path()).await;
    for file in 0..10 {
        let page = searcher.find_payments(&by_reference(&format!("order {file}/1")), DEPTH).await.unwrap();
        assert!(page.payments.len() == 1 || page.unsearched.is_some(), "a false \"not found\" for file {file}");
    }
}

#[tokio::test]
async fn a_search_notices_that_a_new_files_terms_have_been_deleted() {
    assert_none_is_denied_without_the_last_of("new").await;
}

#[tokio::test]
async fn a_search_notices_that_the_newest_state_has_been_deleted() {
    assert_none_is_denied_without_the_last_of("states-1").await;
}

/// In turn, the index loses objects at random, is put back to an earlier time, or loses its witnesses. Files keep coming.
#[tokio::test]
async fn no_payment_is_denied_whatever_is_deleted_from_the_index_or_put_back() {
    let folder = tempfile::tempdir().unwrap();
    let store = archive(folder.path()).await.store;
    let (objects, mut earlier) = (async |area: &str| store.objects(&area.into()).await.unwrap(), Vec::new());
    for round in 0..18 {
        let (writer, end) = (archive(folder.path()).await, 5 * round + 5);
        for file in 5 * round..end {
            writer.write(name(file), contents(file)).await.unwrap();
            writer.tend_index().await.unwrap();
        }
        let (searcher, mut now) = (archive(folder.path()).await, Vec::new());
        searcher.complete_index().await.unwrap();
        for file in 0..end {
            assert_finds(&searcher, file).await;
        }
        for object in objects("index").await {
            now.push((store.get(&object.path).await.unwrap().unwrap(), object.path));
        }
        for (place, object) in objects(if round % 3 == 2 { "marks" } else { "index" }).await.iter().enumerate() {
            if round % 3 > 0 || mix(round << 32 | place as u64).is_multiple_of(2) {
                store.delete(&object.path).await.unwrap();
            }
        }
        for (bytes, path) in std::mem::replace(&mut earlier, now).into_iter().filter(|_| round % 3 == 1) {
            store.create(&path, bytes).await.unwrap();
        }
        let searcher = archive(folder.path()).await;
        for file in 0..end {
            let page = searcher.find_payments(&by_reference(&format!("order {file}/1")), DEPTH).await.unwrap();
            assert!(page.payments.len() == 1 || page.unsearched.is_some(), "file {file} in round {round}");
        }
        // An object that is left without its twin is in a run before the next harm.
        for file in 1000 + 8 * round..1008 + 8 * round {
            searcher
                .write(
                    name(file),
                    Contents { pieces: vec![vec![contents(0).pieces[0][4].clone()]], ..Contents::default() },
                )
                .await
                .unwrap();
        }
        searcher.tend_index().await.unwrap();
    }
}
