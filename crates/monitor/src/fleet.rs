//! How many machines the ledger wants, for a scheduler that switches them on and off.

use placement::fleet::FleetPlan;
use serde::Serialize;
use utoipa::ToSchema;
use wire::{Intent, NodeRecord};

use crate::Survey;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Fleet {
    /// The nodes that answer, and are neither drained nor released.
    pub on: usize,
    /// The nodes that hold a replica, or that a shard counts on.
    pub in_use: usize,
    /// The nodes that should be on now. It may be more than there are.
    pub wanted: usize,
    /// The same in a minute, if the load keeps rising as it is.
    pub wanted_soon: usize,
    /// The released nodes to start, so that `wanted_soon` are on.
    pub start: Vec<String>,
    /// The idle nodes beyond `wanted_soon`, the least needed first. Stop one only after it has agreed to be released.
    pub release: Vec<String>,
    /// The nodes that have agreed, and have not been started since.
    pub released: Vec<String>,
}

impl Fleet {
    pub fn of(survey: &Survey) -> Fleet {
        let FleetPlan { on, in_use, wanted, wanted_soon, start, release } =
            FleetPlan::new(&survey.node_records, &survey.statuses);
        let released = survey.node_records.iter().filter(|record| record.intent == Intent::Released).collect();
        let [start, release, released] = [start, release, released]
            .map(|records: Vec<&NodeRecord>| records.iter().map(|record| record.name.to_string()).collect());
        Fleet { on, in_use, wanted, wanted_soon, start, release, released }
    }
}
