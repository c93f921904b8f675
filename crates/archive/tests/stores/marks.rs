//! A leader reads only some of the marks. They must tell it as much as all would, in few requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    path::Path,
    time::Instant,
};

use archive::Archive;
use futures_util::future::try_join_all;
use ledger::{ArchiveMark, GroupId, Key, MarkQuery, Prefix};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use wire::{Crew, LogMark, ReplicaId, Tip};

use crate::{CLUSTER, in_folder, memory::Memory};

pub fn mark(prefix: Prefix, epoch: u64, count: u64) -> ArchiveMark {
    ArchiveMark { prefix, number: (epoch << 40) + count }
}

pub async fn read(archive: &Archive, keys: Prefix) -> Vec<ArchiveMark> {
    archive.marks(MarkQuery { keys, ..MarkQuery::ALL }).await.unwrap()
}

pub fn shards(depth: u8) -> Vec<Prefix> {
    Vec::from_iter((0..1u64 << depth).map(|number| Prefix::of(Key(number.rotate_right(depth.into())), depth)))
}

fn plant(archive: &Path, name: String) {
    let path = archive.join("marks").join(name);
    std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, "")).unwrap();
}

/// Writes a mark as every program did in format 3.
pub fn plant_flat(archive: &Path, ArchiveMark { prefix, number }: ArchiveMark) {
    plant(archive, format!("keys{prefix}-{number}"));
}

/// Writes what `158f405f` added to that. A leader filed its first mark below each wider prefix too.
pub fn plant_in_tree(archive: &Path, ArchiveMark { prefix, number }: ArchiveMark, is_first: bool) {
    let digits = format!("{:016x}", !number);
    let place = [0..3, 3..10, 10..13, 13..16].map(|level| &digits[level]).join("/");
    plant(archive, format!("tree/of{prefix}/{place}-keys{prefix}-flat"));
    for wider in successors(prefix.parent().filter(|_| is_first), |prefix| prefix.parent()) {
        plant(archive, format!("tree/below{wider}/{place}-keys{prefix}-flat"));
    }
}

/// What the marks say of each of the narrowest prefixes under `keys`.
fn numbers(marks: &[ArchiveMark], keys: Prefix) -> Vec<Option<u64>> {
    let highest = |part| marks.iter().filter(|mark| mark.prefix.covers(part)).map(|mark| mark.number).max();
    shards(3).into_iter().filter(|&part| keys.covers(part)).map(highest).collect()
}

#[derive(Clone, Copy, Default)]
struct Shard {
    epoch: u64,
    count: u64,
    term: u64,
    leader: Option<usize>,
}

/// Shards split, merge and change their leaders among three nodes, through an upgrade. Before it, the first node writes only flat
/// marks, and for a while after it the second has not heard of it.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn the_marks_that_are_read_say_as_much_of_each_key_as_all_that_were_stored() {
    for seed in 0..8 {
        let (folder, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(seed));
        let [auditor, nodes @ ..] = [(); 4].map(|()| in_folder(folder.path(), CLUSTER).patient());
        auditor.claim().await.unwrap();
        let (mut live, mut stored) = (BTreeMap::from([(Prefix::ROOT, Shard::default())]), Vec::new());
        for step in 0..200 {
            let (prefix, mut shard) = live.clone().into_iter().choose(&mut rng).unwrap();
            let after = |epoch: u64| Shard { epoch: epoch + 1, ..Shard::default() };
            match rng.random_range(0..10) {
                0 if prefix.depth() < 3 => {
                    live.remove(&prefix);
                    live.extend(prefix.halves().unwrap().map(|half| (half, after(shard.epoch))));
                }
                1 | 2 if let Some(sibling) = prefix.sibling().and_then(|sibling| live.remove(&sibling)) => {
                    live.remove(&prefix);
                    live.insert(prefix.parent().unwrap(), after(shard.epoch.max(sibling.epoch)));
                }
                choice => {
                    let is_elected = shard.leader.is_none() || rng.random_bool(0.3);
                    if is_elected {
                        shard = Shard { leader: Some(rng.random_range(0..3)), term: shard.term + 1, ..shard };
                        read(&nodes[shard.leader.unwrap()], prefix).await;
                    }
                    shard.count += shard.term;
                    let (leader, mark) = (shard.leader.unwrap(), mark(prefix, shard.epoch, shard.count));
                    if step < [40, 60, 40][leader] {
                        plant_flat(folder.path(), mark);
                        if leader > 0 {
                            plant_in_tree(folder.path(), mark, is_elected);
                        }
                    } else if choice < 4 {
                        nodes[leader].put_mark(mark).await.unwrap();
                    } else {
                        nodes[leader].put_idle_mark(mark, shard.term).await.unwrap();
                    }
                    live.insert(prefix, shard);
                    stored.push(mark);
                    for keys in successors(Some(Prefix::of(prefix.last(), 3)), |keys| keys.parent()) {
                        let marks = read(&auditor, keys).await;
                        assert_eq!(numbers(&marks, keys), numbers(&stored, keys), "seed {seed}, step {step}");
                    }
                }
            }
        }
    }
}

#[tokio::test]
async fn reading_a_shards_marks_costs_the_same_however_many_there_have_been_and_nothing_is_deleted() {
    let memory = Memory::start().await;
    let (archive, shards) = (memory.archive(), shards(4));
    for (count, marking) in [(1, &shards[..1]), (2, &shards[..]), (100, &shards[..1])] {
        for &prefix in marking {
            let marks = (count / 2 + 1..=count).map(|count| archive.put_mark(mark(prefix, 5, count)));
            let requests = memory.requests_of(async { try_join_all(marks).await.unwrap() }).await;
            // An empty object is read back by a listing that starts at its name.
            let sent = |method| requests.iter().filter(|it| *it == method).count();
            assert_eq!((sent("LIST"), sent("GET") + 2 * sent("PUT")), (sent("PUT"), requests.len()), "{requests:?}");
        }
        let reading = async { assert_eq!(read(&archive, shards[0]).await, [mark(shards[0], 5, count)]) };
        // The owner, the series of the prefix and of the four that are wider, and the series below it.
        assert_eq!(memory.requests_of(reading).await.len(), 7);
    }

    let old_copy = MarkQuery { keys: Prefix::ROOT, decisive: 2 << 40 };
    let reading = async { assert_eq!(archive.marks(old_copy).await.unwrap().len(), 1) };
    assert_eq!(memory.requests_of(reading).await.len(), 3);
    archive.put_mark(mark(Prefix::ROOT, 9, 1)).await.unwrap();
    assert_eq!(memory.requests_of(read(&archive, Prefix::ROOT)).await.len(), 3);
}

/// A rule that expires old objects takes each shard's oldest marks first.
#[tokio::test(start_paused = true)]
async fn a_wider_shards_old_copy_finds_later_marks_though_the_first_have_been_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let ([leader, old_copy], keys) = ([(); 2].map(|()| in_folder(folder.path(), CLUSTER).patient()), shards(2)[1]);
    leader.claim().await.unwrap();
    let mark_after_deleting_the_first = async |count| {
        _ = std::fs::remove_dir_all(folder.path().join("marks/tree/below"));
        leader.put_mark(mark(keys, 2, count)).await.unwrap();
        assert!(read(&old_copy, Prefix::ROOT).await.contains(&mark(keys, 2, count)), "mark {count} is hidden");
    };
    mark_after_deleting_the_first(1).await;
    // Each new leader begins with this.
    read(&leader, keys).await;
    mark_after_deleting_the_first(2).await;
    tokio::time::sleep(std::time::Duration::from_secs(3600)).await;
    mark_after_deleting_the_first(3).await;
}

#[tokio::test]
async fn all_the_idle_shards_that_a_node_leads_share_one_write() {
    let memory = Memory::start().await;
    let (archive, shards) = (memory.archive(), shards(4));
    let round = async |count| {
        let marks = shards.iter().map(|&prefix| archive.put_idle_mark(mark(prefix, 5, count), 1));
        try_join_all(marks).await.unwrap()
    };
    round(1).await;
    assert_eq!(memory.requests_of(round(2)).await, ["GET", "PUT", "HEAD"]);
    assert!(read(&memory.archive(), shards[3]).await.contains(&mark(shards[3], 5, 2)));

    let damage = |(key, sheet): (&String, &mut Vec<u8>)| _ = key.contains("/sheets/").then(|| sheet[3] ^= 1);
    memory.state().objects.iter_mut().for_each(damage);
    assert!(archive.marks(MarkQuery { keys: shards[3], ..MarkQuery::ALL }).await.is_err());
}

#[tokio::test]
async fn a_sheet_does_not_reuse_the_name_of_a_write_that_may_yet_land() {
    let memory = Memory::start().await;
    let archive = memory.archive();
    for count in 1..=5 {
        memory.state().attempts.clear();
        memory.state().failures = if count == 3 { vec![400] } else { Vec::new() };
        assert_eq!(archive.put_idle_mark(mark(Prefix::ROOT, 1, count), 1).await.is_ok(), count != 3);
    }
    let name = |key: &String| Some(key.split_once("/sheets/")?.1.split_once('/')?.1.to_owned());
    assert_eq!(Vec::from_iter(memory.state().objects.keys().filter_map(name)), ["fb", "fc", "fe"]);
    assert!(read(&archive, Prefix::ROOT).await.contains(&mark(Prefix::ROOT, 1, 5)));
}

#[tokio::test(start_paused = true)]
async fn an_idle_shards_marks_are_found_after_a_sheet_is_full_and_after_another_node_has_led() {
    // A disk would take half a minute over so many syncs.
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let [first, second, reader] = [(); 3].map(|()| in_folder(folder.path(), CLUSTER).patient());
    reader.claim().await.unwrap();
    for (leader, term, counts) in [(&first, 1, 1..260), (&second, 2, 260..262), (&first, 3, 262..264)] {
        for mark in counts.map(|count| mark(Prefix::ROOT, 1, count)) {
            leader.put_idle_mark(mark, term).await.unwrap();
            assert!(read(&reader, Prefix::ROOT).await.contains(&mark), "{mark:?} is hidden");
        }
    }
    let sheets = || folder.path().join("marks/sheets").read_dir().unwrap().map(|sheet| sheet.unwrap().path());
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
    while sheets().any(|sheet| sheet.read_dir().unwrap().count() > 8) {
        assert!(std::time::Instant::now() < deadline, "the full sheet keeps its superseded writes");
        tokio::task::yield_now().await;
    }
}

/// The S3 client, or a proxy, may send a write twice.
#[tokio::test]
async fn late_duplicates_of_earlier_writes_hide_no_idle_mark() {
    let memory = Memory::start().await;
    let archive = memory.archive();
    for mark in (1..=4).map(|count| mark(Prefix::ROOT, 1, count)) {
        let duplicates = memory.state().objects.clone();
        archive.put_idle_mark(mark, 1).await.unwrap();
        memory.state().objects.extend(duplicates);
        assert!(read(&memory.archive(), Prefix::ROOT).await.contains(&mark), "{mark:?} is hidden");
    }
}

#[tokio::test]
async fn the_marks_of_format_3_are_read_and_its_programs_see_the_first_of_the_next() {
    let memory = Memory::start().await;
    let archive = memory.archive();
    // One node filed its marks of that format in the tree too, and the next leader did not.
    let old = ["ledger/marks/tree/of/fff/fffffff/fff/ffe-keys-flat", "ledger/marks/keys-2"];
    memory.state().objects.extend(old.map(|name| (name.to_owned(), Vec::new())));
    for (count, seen) in [(3, 3), (4, 3)] {
        assert!(read(&archive, Prefix::ROOT).await.contains(&mark(Prefix::ROOT, 0, count - 1)));
        archive.put_mark(mark(Prefix::ROOT, 0, count)).await.unwrap();
        let flat = Vec::from_iter(memory.state().objects.keys().filter(|key| key.contains("marks/keys")).cloned());
        assert_eq!(flat, [format!("ledger/marks/keys-{seen}")]);
    }
}

#[tokio::test]
async fn the_newest_mark_is_found_in_a_bucket_that_lists_in_no_order() {
    let memory = Memory::start().await;
    let archive = memory.archive();
    memory.state().is_unordered = true;
    for mark in (1..60).map(|count| mark(Prefix::ROOT, 1, count * 1000)) {
        archive.put_mark(mark).await.unwrap();
        assert_eq!(read(&archive, Prefix::ROOT).await, [mark]);
    }
}

#[tokio::test]
async fn a_log_marks_number_is_taken_once_even_after_it_has_been_deleted() {
    let (folder, group) = (tempfile::tempdir().unwrap(), GroupId(1));
    let archive = in_folder(folder.path(), CLUSTER);
    archive.claim().await.unwrap();
    assert_eq!(archive.newest_log_mark(group).await.unwrap(), None);
    fill_the_flat_folder(&archive).await;
    let mut marks = Vec::new();
    for _ in 0..50 {
        marks.push(put_next(&archive, 2).await);
    }
    let name = format!("{:016x}", !marks[0].number);
    let began = Instant::now();
    while files_under(folder.path()).iter().any(|path| path.replace('/', "").ends_with(&name)) {
        assert!(began.elapsed().as_secs() < 60, "old marks are not deleted");
        tokio::task::yield_now().await;
    }
    for place in [0, 30, 49] {
        let rival = LogMark { term: 3, ..marks[place].clone() };
        assert!(!archive.put_log_mark(group, &rival).await.unwrap(), "{place} was taken again");
    }
    assert_eq!(archive.newest_log_mark(group).await.unwrap(), marks.pop());
}

fn files_under(path: &std::path::Path) -> Vec<String> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => vec![path.display().to_string()],
    }
}

/// Bug 613.
#[tokio::test]
async fn a_log_mark_outlasts_any_flipped_bit_and_one_that_is_ruined_is_named() {
    assert_outlasts_flipped_bits(Vec::new()).await;
}

#[tokio::test]
async fn so_does_one_that_records_a_crew() {
    assert_outlasts_flipped_bits(vec![Crew {
        term: 2,
        number: 1,
        members: vec![ReplicaId(3), ReplicaId(4)],
        voters: 3,
    }])
    .await;
}

async fn assert_outlasts_flipped_bits(crews: Vec<Crew>) {
    let (folder, group) = (tempfile::tempdir().unwrap(), GroupId(1));
    let archive = in_folder(folder.path(), CLUSTER);
    let mark = LogMark { number: 1, term: 2, leader: ReplicaId(3), crews, ..LogMark::default() };
    assert!(archive.claim().await.is_ok() && archive.put_log_mark(group, &mark).await.unwrap());
    let file = folder.path().join("marks/logs/0000000000000001/fffffffffffffffe");
    let sound = std::fs::read(&file).unwrap();
    for place in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        std::fs::write(&file, damaged).unwrap();
        assert_eq!(archive.newest_log_mark(group).await.unwrap().as_ref(), Some(&mark));
    }
    std::fs::write(&file, "").unwrap();
    assert!(matches!(archive.newest_log_mark(group).await, Err(archive::Error::RuinedLogMark(1, _))));
}

/// Bug 616.
#[tokio::test]
async fn no_log_mark_waits_for_a_request_that_hangs() {
    let (memory, group, limit) = (Memory::start().await, GroupId(1), std::time::Duration::from_secs(1));
    let (archive, mark) =
        (memory.archive(), LogMark { number: 0, term: 2, leader: ReplicaId(3), ..LogMark::default() });
    memory.state().hangs = 1;
    assert!(tokio::time::timeout(limit, archive.put_log_mark(group, &mark)).await.unwrap().unwrap());
    memory.state().hangs = 1;
    assert_eq!(tokio::time::timeout(limit, archive.newest_log_mark(group)).await.unwrap().unwrap(), Some(mark));
}

/// It is well within the delay after which any other request is sent again.
#[tokio::test]
async fn a_winners_mark_does_not_wait_for_the_slower_of_two_requests() {
    let (memory, group) = (Memory::start().await, GroupId(1));
    let archive = memory.archive();
    let vote = LogMark { number: 1, term: 2, ..put_next(&archive, 1).await };
    memory.state().hangs = 1;
    let put = archive.put_log_mark(group, &vote);
    assert!(tokio::time::timeout(std::time::Duration::from_millis(290), put).await.unwrap().unwrap());
    assert!(!archive.put_log_mark(group, &LogMark { term: 3, ..vote }).await.unwrap());
}

/// Stores the successor of the newest mark, as a leader does.
async fn put_next(archive: &Archive, term: u64) -> LogMark {
    loop {
        let number = archive.newest_log_mark(GroupId(1)).await.unwrap().map_or(0, |newest| newest.number + 1);
        let mark =
            LogMark { number, term, leader: ReplicaId(1), tip: Tip { term, ..Tip::default() }, crews: Vec::new() };
        if archive.put_log_mark(GroupId(1), &mark).await.unwrap() {
            return mark;
        }
    }
}

/// Stores marks until their flat folder is closed, and gives the last that counted there.
async fn fill_the_flat_folder(archive: &Archive) -> LogMark {
    let mut last = put_next(archive, 1).await;
    while last.number < 31 {
        last = put_next(archive, 1).await;
    }
    let began = Instant::now();
    while archive.newest_log_mark(GroupId(1)).await.unwrap().as_ref() == Some(&last) {
        assert!(began.elapsed().as_secs() < 60, "the folder is not closed");
    }
    last
}

#[tokio::test]
async fn no_folder_of_a_versioned_bucket_gains_a_name_with_each_log_mark() {
    let memory = Memory::start().await;
    let archive = memory.archive();
    fill_the_flat_folder(&archive).await;
    for term in 2..600 {
        let mark = put_next(&archive, term).await;
        assert_eq!(archive.newest_log_mark(GroupId(1)).await.unwrap(), Some(mark));
    }
    let (state, mut folders) = (memory.state(), BTreeMap::<&str, usize>::new());
    let written = state.attempts.keys().filter_map(|line| line.strip_prefix("PUT ")?.split(' ').next());
    written.for_each(|path| *folders.entry(path.rsplit_once('/').unwrap().0).or_default() += 1);
    assert!(folders.values().all(|&names| names <= 256), "{folders:?}");
    assert!(state.objects.len() < 100, "{} objects are left", state.objects.len());
}

#[tokio::test]
async fn only_one_successor_counts_when_log_marks_move_to_the_tree() {
    let (folder, memory, group) = (tempfile::tempdir().unwrap(), Memory::start().await, GroupId(1));
    for archive in [in_folder(folder.path(), CLUSTER), memory.archive()] {
        archive.claim().await.unwrap();
        let last = fill_the_flat_folder(&archive).await;
        let successor = async |term| {
            let newest = archive.newest_log_mark(group).await.unwrap().unwrap();
            LogMark { number: newest.number + 1, term, ..newest }
        };
        let first = successor(2).await;
        // A leader that has not read the closing writes where it always has. A later reader may take that for the last mark.
        let unaware = LogMark { number: last.number + 1, term: 3, ..last };
        assert!(!archive.put_log_mark(group, &unaware).await.unwrap(), "a closed folder took a mark");
        let rival = successor(4).await;
        assert!(archive.put_log_mark(group, &first).await.unwrap());
        assert!(!archive.put_log_mark(group, &rival).await.unwrap(), "two successors have counted");
        assert_eq!(archive.newest_log_mark(group).await.unwrap(), Some(first));

        for _ in 0..40 {
            put_next(&archive, 5).await;
        }
        assert!(!archive.put_log_mark(group, &rival).await.unwrap(), "a freed number was taken again");
    }
}

#[tokio::test]
async fn a_log_mark_reads_no_object_that_shards_share_and_yet_counts_in_no_other_bucket() {
    let (memory, group) = (Memory::start().await, GroupId(1));
    let archive = memory.archive();
    let first = put_next(&archive, 1).await;
    let put = async |number| archive.put_log_mark(group, &LogMark { number, ..first.clone() }).await;
    let requests = memory.requests_of(async { assert!(put(1).await.unwrap()) }).await;
    assert_eq!(BTreeSet::from_iter(requests), ["LIST", "PUT"].map(String::from).into());

    memory.state().objects.clear();
    assert!(matches!(put(2).await, Err(archive::Error::NotShared(_))));
}

#[tokio::test]
async fn superseded_marks_are_deleted_and_every_reader_is_told_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let archive = crate::in_folder(folder.path(), crate::CLUSTER);
    archive.claim().await.unwrap();
    let halves = Prefix::ROOT.halves().unwrap();
    for number in 1..=50 {
        for prefix in halves {
            // Each is a process's first, so it is filed below the wider prefix too.
            crate::in_folder(folder.path(), crate::CLUSTER).put_mark(ArchiveMark { prefix, number }).await.unwrap();
        }
    }
    let read = async || archive.marks(MarkQuery::ALL).await.unwrap();
    let before = read().await;
    for prefix in halves {
        archive.keep_up(prefix, ledger::Timestamp(0)).await.unwrap();
    }
    let found = std::process::Command::new("find").arg(folder.path().join("marks/tree")).args(["-type", "f"]).output();
    assert_eq!(String::from_utf8(found.unwrap().stdout).unwrap().lines().count(), 3 * 32);
    assert!(
        read().await == before && halves.iter().all(|&prefix| before.contains(&ArchiveMark { prefix, number: 50 }))
    );
}
