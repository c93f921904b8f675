//! Tests of the rules for vouching, which need to reach inside a replica.

mod boots;
mod campaigns;
mod caveats;
mod digests;
mod elections;
mod growth;
mod interleavings;
mod withheld;
