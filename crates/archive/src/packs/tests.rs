use std::{cell::Cell, collections::BTreeSet, fs, path::PathBuf, time::Duration};

use ledger::{Day, Excerpt, Key, Period, Prefix, Timestamp, Wanted, mix};
use parquet::file::reader::{FileReader, SerializedFileReader};
use rand::Rng;
use tokio::time::timeout;

use crate::{
    Archive, Error, folder_of,
    search::tests::{archive, assert_finds, contents, name},
    simulation::store::{begin, cloud},
};

const FILES: u64 = 40;
const DAY: Duration = Duration::from_secs(86_400);

fn day() -> Day {
    name(0).day()
}

/// So many days from now, by the store's clock.
fn after(days: u32) -> Timestamp {
    Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64).plus(days * DAY)
}

async fn write_files(archive: &Archive) {
    for file in 0..FILES {
        archive.write(name(file), contents(file)).await.unwrap();
    }
}

/// It may fail, but must not give other rows.
async fn read(archive: &Archive, file: u64) -> Result<(), Error> {
    let wanted = Wanted::Keys(Prefix::ROOT.into(), Period::ALL);
    let excerpt = archive.read(name(file), wanted).await?;
    assert!(matches!(excerpt, Excerpt::Rows(_)) && excerpt == contents(file).excerpt(wanted), "file {file}");
    archive.find(name(file)).await
}

/// The day's loose files, and its packs.
fn objects(folder: &tempfile::TempDir) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let paths =
        BTreeSet::from_iter(fs::read_dir(folder.path().join(folder_of(day()))).unwrap().map(|it| it.unwrap().path()));
    paths.into_iter().partition(|path| !path.file_name().unwrap().to_str().unwrap().starts_with("pack-"))
}

fn counts(folder: &tempfile::TempDir) -> (usize, usize) {
    let (loose, packs) = objects(folder);
    (loose.len(), packs.len())
}

/// As any other program reads them.
fn parquet_rows(paths: &[PathBuf]) -> Vec<String> {
    let open = |path| SerializedFileReader::new(fs::File::open(path).unwrap()).unwrap();
    let rows = |path| Vec::from_iter(open(path).get_row_iter(None).unwrap().map(|row| row.unwrap().to_string()));
    paths.iter().flat_map(rows).collect()
}

#[tokio::test]
async fn an_old_day_is_packed_and_its_files_go_a_day_later_and_every_reader_gets_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let packer = archive(folder.path()).await;
    write_files(&packer).await;
    let (rows, files) = (parquet_rows(&objects(&folder).0), BTreeSet::from_iter(packer.own_files().await.unwrap()));
    let young = day().start().plus(7 * DAY);
    for (now, expected) in [(young, (40, 0)), (after(0), (40, 3)), (after(0), (40, 3)), (after(2), (0, 3))] {
        packer.pack_history(Prefix::ROOT, now).await.unwrap();
        assert_eq!(counts(&folder), expected);
    }
    assert!(rows.len() == 1600 && parquet_rows(&objects(&folder).1) == rows);

    // The index is built from the packs.
    fs::remove_dir_all(folder.path().join("index")).unwrap();
    let reader = archive(folder.path()).await;
    reader.complete_index().await.unwrap();
    assert_eq!(BTreeSet::from_iter(reader.own_files().await.unwrap()), files);
    for file in 0..FILES {
        read(&reader, file).await.unwrap();
        assert_finds(&reader, file).await;
    }
    assert!(matches!(read(&reader, FILES).await, Err(Error::Missing(_))));

    // Files that come late get a pack of their own, which a reader that has listed the day still finds.
    for file in FILES..FILES + 2 {
        packer.write(name(file), contents(file)).await.unwrap();
    }
    for _ in 0..2 {
        packer.pack_history(Prefix::ROOT, after(2)).await.unwrap();
    }
    assert_eq!(counts(&folder), (0, 4));
    read(&reader, FILES).await.unwrap();
}

/// Bug 2060.
#[tokio::test]
async fn an_ancestors_outage_hides_no_pack_of_this_archive_and_makes_no_file_missing() {
    let [old, own] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let packer = archive(own.path()).await;
    packer.descend_from(&archive(old.path()).await).await.unwrap();
    write_files(&packer).await;
    while packer.pack_day(day(), Prefix::ROOT, after(2)).await.unwrap() {}
    old.close().unwrap();
    let reader = archive(own.path()).await;
    read(&reader, 0).await.unwrap();
    assert!(read(&reader, FILES).await.is_err_and(|error| !matches!(error, Error::Missing(_))));
}

#[tokio::test]
async fn a_small_node_makes_small_packs_and_leaves_larger_files_loose() {
    let folder = tempfile::tempdir().unwrap();
    let mut packer = archive(folder.path()).await;
    write_files(&packer).await;
    let sizes = |paths: Vec<PathBuf>| BTreeSet::from_iter(paths.iter().map(|it| fs::metadata(it).unwrap().len()));
    let files = sizes(objects(&folder).0);
    packer.upkeep.pack_bytes = files.first().unwrap() - 1;
    assert!(!packer.pack_day(day(), Prefix::ROOT, after(2)).await.unwrap());
    packer.upkeep.pack_bytes = 4 * files.last().unwrap();
    while packer.pack_day(day(), Prefix::ROOT, after(2)).await.unwrap() {}
    let packs = sizes(objects(&folder).1);
    assert!(counts(&folder).0 <= 1 && packs.last() <= Some(&(5 * files.last().unwrap())), "{packs:?}");
}

/// The day of an upgrade has files with fewer columns beside the new ones.
#[tokio::test]
async fn the_files_of_an_earlier_format_get_packs_of_their_own() {
    let folder = tempfile::tempdir().unwrap();
    let (packer, own) = (archive(folder.path()).await, folder.path().join("history/date=2027-01-06"));
    let samples = concat!(env!("CARGO_MANIFEST_DIR"), "/../pennyrail/tests/samples/3/archive/history/date=2027-01-06");
    fs::create_dir_all(&own).unwrap();
    for sample in fs::read_dir(samples).unwrap().map(Result::unwrap) {
        fs::copy(sample.path(), own.join(sample.file_name())).unwrap();
    }
    let day = crate::day_named("date=2027-01-06").unwrap();
    for file in 0..FILES {
        packer.write(ledger::FileId::new(day, mix(file)), contents(file)).await.unwrap();
    }
    let paths = || Vec::from_iter(fs::read_dir(&own).unwrap().map(|it| it.unwrap().path()));
    let (rows, mut records) = (BTreeSet::from_iter(parquet_rows(&paths())), Vec::new());
    for file in packer.own_files().await.unwrap() {
        records.push((file, packer.records(file).await.unwrap()));
    }
    while packer.pack_day(day, Prefix::ROOT, after(2)).await.unwrap() {}
    assert!(4 * paths().len() < records.len() && BTreeSet::from_iter(parquet_rows(&paths())) == rows);
    for (file, records) in records {
        assert_eq!(packer.records(file).await.unwrap(), records);
    }
}

#[tokio::test]
async fn damage_is_never_packed_and_no_file_is_deleted_for_a_damaged_pack() {
    let folder = tempfile::tempdir().unwrap();
    let packer = archive(folder.path()).await;
    write_files(&packer).await;
    let flip = |path: &PathBuf, at: fn(usize) -> usize| {
        let mut bytes = fs::read(path).unwrap();
        let at = at(bytes.len());
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
    };
    let damaged = objects(&folder).0.remove(5);
    flip(&damaged, |_| 10);
    packer.pack_day(day(), Prefix::ROOT, after(0)).await.unwrap();
    // It is in the footer, which only other programs read.
    flip(&objects(&folder).1[1], |size| size - 20);
    assert!(matches!(packer.pack_day(day(), Prefix::ROOT, after(2)).await, Err(Error::Damaged(..))));
    assert!(counts(&folder) == (17, 3) && damaged.exists());
}

#[tokio::test]
async fn damage_to_a_pack_fails_only_the_files_that_it_touches_until_they_are_put_back() {
    let folder = tempfile::tempdir().unwrap();
    let packer = archive(folder.path()).await;
    write_files(&packer).await;
    let originals = Vec::from_iter(objects(&folder).0.into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    for _ in 0..2 {
        packer.pack_day(day(), Prefix::ROOT, after(2)).await.unwrap();
    }
    let path = objects(&folder).1.remove(0);
    let (sound, pack) =
        (fs::read(&path).unwrap(), super::Pack::named(path.file_name().unwrap().to_str().unwrap()).unwrap());
    let [first, second] = pack.table_spans();
    for (flips, failures) in [(vec![first.start], 0), (vec![second.end + 10], 1), (vec![first.start, second.start], 16)]
    {
        let (mut bytes, reader, mut failed) = (sound.clone(), archive(folder.path()).await, Vec::new());
        flips.iter().for_each(|&at| bytes[at as usize] ^= 1);
        fs::write(&path, bytes).unwrap();
        for file in 0..FILES {
            failed.extend(read(&reader, file).await.err().map(|error| (file, matches!(error, Error::Damaged(..)))));
        }
        assert!(failed.len() == failures && failed.iter().all(|it| it.1), "{failed:?}");
        assert!(reader.own_files().await.unwrap().contains(pack.files.start()));
        originals.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        for (file, _) in failed {
            read(&reader, file).await.unwrap();
        }
        originals.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    }
}

/// The store is slow, refuses requests and loses answers. Three packers with overlapping keys and wrong clocks crash at any moment.
#[tokio::test(start_paused = true)]
async fn no_reader_misses_a_file_while_rival_packers_crash() {
    let connect = |bucket: &str, cluster| Archive::with_variables(bucket.parse().unwrap(), cluster, []).unwrap();
    let (own, heir) = (|| connect("s3://own", 1), || connect("s3://heir", 2));
    for seed in 0..12 {
        begin(seed);
        for archive in [own(), heir()] {
            archive.write_claim().await.unwrap();
        }
        heir().descend_from(&own()).await.unwrap();
        write_files(&own()).await;
        cloud(|it| it.faults = 0.002 * (seed % 3) as f64);
        let (random, packers) = (|| cloud(|it| it.rng.random::<u64>()), Cell::new(3));
        let pack = async || {
            for _ in 0..12 {
                let (keys, life) =
                    (Prefix::of(Key(random()), (random() % 3) as u8), Duration::from_millis(random() % 1500));
                _ = timeout(life, own().pack_day(day(), keys, after(random() as u32 % 3))).await;
            }
            packers.set(packers.get() - 1);
        };
        let excuse = |result: Result<(), Error>| {
            assert!(matches!(result, Ok(()) | Err(Error::Unreachable(_) | Error::TimedOut(_))), "{seed}: {result:?}")
        };
        let follow = async |connect: &dyn Fn() -> Archive| {
            let lasting = connect();
            while packers.get() > 0 {
                excuse(read(&lasting, random() % FILES).await);
                excuse(read(&connect(), random() % FILES).await);
            }
        };
        let list = async || {
            while packers.get() > 0 {
                excuse(own().own_files().await.map(|files| assert_eq!(files.len() as u64, FILES)));
                excuse(heir().whole_inherited_file(name(mix(random()) % FILES)).await.map(drop));
            }
        };
        tokio::join!(pack(), pack(), pack(), follow(&own), follow(&heir), list());

        cloud(|it| it.faults = 0.0);
        while own().pack_day(day(), Prefix::ROOT, after(2)).await.unwrap() {}
        let left = own().store.names(&folder_of(day()).into()).await.unwrap();
        assert!(left.iter().filter(|name| !name.starts_with("pack-")).count() < 2, "{seed}: {left:?}");
        for file in 0..FILES {
            read(&heir(), file).await.unwrap();
        }
        assert!(matches!(heir().write(name(0), contents(1)).await, Err(Error::Taken(_))));
    }
}
