//! Readers of Parquet refuse a folder that has any other file in it.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use crate::{CLUSTER, file, in_folder, memory::Memory, oddities};

#[tokio::test]
async fn only_empty_and_hidden_probes_stay_among_the_files_of_history() {
    let memory = Memory::start().await;
    let archive = memory.archive();
    memory.state().objects.insert("ledger/history/probes/0000000000000007".into(), vec![0]);
    archive.write(file(1), oddities()).await.unwrap();
    archive.tidy_history().await.unwrap();
    archive.probe(1).await.unwrap();
    let probe = "ledger/history/probes/_0000000000000001";
    let history = Vec::from_iter(memory.state().objects.keys().filter(|key| key.contains("/history/")).cloned());
    assert_eq!(history, [format!("ledger/history/date=1970-01-01/{}.parquet", file(1)), probe.into()]);
    assert!(memory.state().objects[probe].is_empty());
}

#[test]
fn a_file_that_is_being_written_is_not_among_the_files_of_history() {
    let (folder, is_done) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
    let write = async {
        let archive = in_folder(folder.path(), CLUSTER);
        archive.claim().await?;
        for number in 1..50 {
            archive.write(file(number), oddities()).await?;
        }
        Ok::<_, archive::Error>(())
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                for entry in folder.path().join("history/date=1970-01-01").read_dir().into_iter().flatten() {
                    assert_eq!(entry.unwrap().path().extension().unwrap(), "parquet");
                }
            }
        });
        let written = tokio::runtime::Runtime::new().unwrap().block_on(write);
        is_done.store(true, Relaxed);
        written.unwrap();
    });
}
