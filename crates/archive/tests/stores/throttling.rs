//! A store may throttle requests, fail them or drop their connections, for a while.

use ledger::{Key, Link, Timestamp};
use wire::BackupName;

use crate::{disasters::completes_a_backup_only_with_all_of_its_parts, file, memory::Memory, oddities};

/// A prompt client makes three attempts.
const FAILURES: [u16; 3] = [503, 0, 500];

#[tokio::test]
#[ignore = "long"]
async fn a_backup_is_written_read_and_deleted_though_each_request_fails_three_times() {
    let memory = Memory::start().await;
    memory.state().failures = FAILURES.into();
    completes_a_backup_only_with_all_of_its_parts(&memory.archive().patient()).await;
}

#[tokio::test]
async fn history_is_checked_though_each_request_fails_three_times() {
    let memory = Memory::start().await;
    memory.archive().write(file(1), oddities()).await.unwrap();
    memory.state().failures = FAILURES.into();
    let links = [(Key(0), Link { file: file(1), level: 0, start: 0, dates: None, times: None })];
    let archive = memory.archive().patient();
    assert_eq!(archive.check_history(BackupName(Timestamp(1)), links, drop).await.unwrap(), 1);
}
