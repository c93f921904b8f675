//! The latest splits and merges, pieced together from the nodes that took part.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use utoipa::ToSchema;
use wire::{HandoffReport, Stage};

use crate::{Survey, millis};

/// Besides all that are under way.
const ENDED_SHOWN: usize = 40;

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = HandoffStatus)]
pub struct Handoff {
    #[schema(pattern = "^(split|merge)$")]
    pub kind: &'static str,
    /// The shard that is split, or the one that the merge makes.
    pub prefix: String,
    /// The keys that change hands.
    pub moving: String,
    #[schema(value_type = String, pattern = "^(begun|copying|sealed|activated|released|aborted)$")]
    pub stage: Stage,
    /// Why it was begun or aborted, if the node that decided is up and remembers.
    pub reason: Option<String>,
    /// Since it began.
    pub age_ms: f64,
    /// Since it reached its stage.
    pub in_stage_ms: f64,
    /// How long nobody served the moving keys. While they are sealed, how long so far.
    pub gap_ms: Option<f64>,
}

/// Those under way, and then the rest, newest first.
pub(crate) fn handoffs(survey: &Survey) -> Vec<Handoff> {
    let live: BTreeSet<_> = survey.replicas().filter_map(|replica| Some(replica.handoff?.0)).collect();
    let mut reports = BTreeMap::<_, Vec<_>>::new();
    for report in survey.up().flat_map(|node| &node.counters.handoffs) {
        reports.entry(report.handoff).or_default().push(report);
    }
    let handoffs = reports.iter().filter_map(|(handoff, reports)| Handoff::new(reports, live.contains(handoff)));
    let mut handoffs: Vec<_> = handoffs.collect();
    handoffs.sort_by(|one, other| one.has_ended().cmp(&other.has_ended()).then(one.age_ms.total_cmp(&other.age_ms)));
    handoffs.truncate(handoffs.partition_point(|handoff| !handoff.has_ended()) + ENDED_SHOWN);
    handoffs
}

impl Handoff {
    /// None if it is over and those who saw how it ended have gone or forgotten.
    fn new(reports: &[&HandoffReport], is_live: bool) -> Option<Handoff> {
        let furthest = reports.iter().max_by_key(|report| (report.stage, report.in_stage))?;
        let stage = match furthest.stage {
            Stage::Activated if !is_live => Stage::Released,
            Stage::Begun | Stage::Copying | Stage::Sealed if !is_live => return None,
            stage => stage,
        };
        let (handoff, moving) = (furthest.handoff, furthest.handoff.moving());
        // Only the giver's leader reports the last stage. A follower hears of the seal late, and would flatter the gap.
        let gap = reports.iter().filter(|report| report.stage == Stage::Released).filter_map(|report| report.gap).max();
        Some(Handoff {
            kind: if handoff.is_split() { "split" } else { "merge" },
            prefix: moving.parent()?.to_string(),
            moving: moving.to_string(),
            stage,
            reason: [furthest].into_iter().chain(reports).find_map(|report| report.reason.clone()),
            age_ms: millis(reports.iter().map(|report| report.age).max()?),
            in_stage_ms: millis(furthest.in_stage),
            gap_ms: gap.or((stage == Stage::Sealed).then_some(furthest.in_stage)).map(millis),
        })
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Released | Stage::Aborted)
    }
}
