//! Brings every shard into the latest era that any has begun. A consumer reads up to the earliest present under its prefix, so a
//! shard that had slept through a step of the clocks would otherwise hold up all the others for ever.

use ledger::{Key, Shard, Stream, Watermark};

use crate::cluster::gossip::Hints;

/// The latest era travels as the watermark of this stream, which no shard has.
const ERAS: Stream = Stream(Key(2));

/// Tells other nodes of the shard's era, and returns the one that it should be in.
pub(crate) fn agree(shard: &Shard, hints: &mut Hints) -> u16 {
    if shard.present().era() > 1 {
        hints.learn_watermark(Watermark { stream: ERAS, through: shard.present().era().into() });
    }
    hints.watermark(ERAS).map_or(1, |latest| latest.through as u16)
}
