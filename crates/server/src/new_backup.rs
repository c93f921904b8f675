//! Writes a ledger that is in memory as the parts of a backup, for a salvage or a roll.

use archive::Error;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{Restored, Shard};
use tokio::task::spawn_blocking;
use wire::{BackupName, PartId, ShardCopy};

/// A part holds one slice of this many records, which makes it 3 to 4 MB.
const PART_RECORDS: u32 = 1 << 17;

/// The shards are encoded side by side, one for each core.
pub(crate) async fn write_shards(
    ledger: Restored,
    backup: BackupName,
    write_part: impl AsyncFn(PartId, Vec<Bytes>) -> Result<(), Error>,
    progress: &dyn Fn(&'static str, u64, u64),
) -> Result<Vec<ShardCopy>, Error> {
    let write = async |mut shard: Shard| {
        let marker = shard.marker().expect("an audited shard has no marker");
        let (copy, mut written) = (shard.start_copy(), ShardCopy { marker, id: rand::random(), parts: 0 });
        loop {
            let slice;
            let encode = move || (shard.next_slice(copy, PART_RECORDS), shard);
            (slice, shard) = spawn_blocking(encode).await.expect("encoding a shard has panicked");
            write_part(PartId { backup, copy: written.id, number: written.parts }, vec![slice.contents]).await?;
            written.parts += 1;
            if slice.last {
                return Ok::<_, Error>(written);
            }
        }
    };
    let (count, mut shards) = (ledger.shards().len() as u64, Vec::new());
    let mut writes = stream::iter(ledger.into_shards()).map(&write).buffered(crate::cores());
    while let Some(shard) = writes.try_next().await? {
        shards.push(shard);
        progress("shards written", shards.len() as u64, count);
    }
    Ok(shards)
}
