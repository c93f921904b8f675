//! The answers to one poll, and what they prove.
//!
//! **Invariant:** a cut is whole only if its stands hold every key once, and none shows an effect whose cause another lacks.
//!
//! Stands that are all logged are an [audit's cut](crate::audit::auditor). An idle shard logs nothing, so that it costs no sync. Its stand
//! counts by a *double collect*: every stand is the same as in the poll before, and every one of its voters still has that term and
//! no later entry. So there was a moment at which all of the stands had been committed, and the idle shards had committed no more.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{GroupId, Key, Prefix, Timestamp};
use wire::{Addr, LeadReport, Leg, LogReport, Reach, ReplicaId, Stand, Trail};

use crate::audit::coverage::gaps;

#[derive(Default)]
pub(super) struct Tally(pub BTreeMap<GroupId, Reports>);

/// What the replicas of one group have said.
#[derive(Default)]
pub(super) struct Reports(pub BTreeMap<ReplicaId, (Addr, LogReport)>);

impl Reports {
    pub fn all(&self) -> impl Iterator<Item = &LogReport> {
        self.0.values().map(|(_, report)| report)
    }

    /// A deposed one may answer too.
    pub fn leader(&self) -> Option<(ReplicaId, &LogReport, &LeadReport)> {
        let leaders = self.0.iter().filter_map(|(&id, (_, report))| Some((id, report, report.lead.as_ref()?)));
        leaders.max_by_key(|(_, report, lead)| (lead.has_logged, report.term))
    }

    pub fn stand(&self) -> Option<&Stand> {
        self.leader()?.2.stand.as_ref()
    }

    /// Whether every voter shows that nothing has been committed beyond the leader's stand. A majority would not do: one of them may
    /// have been reverted with its memory.
    pub fn is_unanimous(&self) -> bool {
        let Some((_, leader, LeadReport { stand: Some(stand), voters: Some(voters), .. })) = self.leader() else {
            return false;
        };
        let agrees = |it: &LogReport| it.is_vouched && it.term == leader.term && it.last_index <= stand.tip.index;
        voters.iter().all(|voter| self.0.get(voter).is_some_and(|(_, report)| agrees(report)))
    }

    /// The leader if it can continue the trail, or else whoever can take it furthest. A stalled leader gives way to a prompt follower.
    pub fn shipper(&self, trail: Option<&Trail>) -> Option<(ReplicaId, &LogReport)> {
        let leader = self.leader().map(|(id, report, _)| (id, report));
        let adds =
            |it: &LogReport| it.can_continue == Some(true) && trail.is_none_or(|trail| it.applied > trail.tip.index);
        let others = self.0.iter().map(|(&id, (_, report))| (id, report)).filter(|(_, report)| adds(report));
        let follower = others.max_by_key(|(_, it)| (it.reach == Reach::Prompt, it.applied));
        let is_relieved = self.is_stalled() && follower.is_some_and(|(_, it)| it.reach == Reach::Prompt);
        leader.filter(|it| it.1.can_continue == Some(true) && !is_relieved).or(follower).or(leader)
    }

    /// Whether the archive does not answer the leader's node.
    pub fn is_stalled(&self) -> bool {
        self.leader().is_some_and(|(_, report, _)| report.reach == Reach::Stalled)
    }

    /// The voter that is furthest on, of those whose nodes the archive answers.
    pub fn prompt_follower(&self) -> Option<ReplicaId> {
        let voters = self.leader()?.2.voters.iter().flatten().filter_map(|id| Some((*id, &self.0.get(id)?.1)));
        let prompt = voters.filter(|(_, it)| it.reach == Reach::Prompt && it.is_vouched);
        prompt.max_by_key(|(_, it)| it.last_index).map(|(id, _)| id)
    }

    pub fn leg(&self) -> Option<&Leg> {
        self.all().find_map(|report| report.leg.as_ref())
    }

    /// Whether its leg reaches its stand, so that the round has nothing more to fetch.
    pub fn is_shipped(&self) -> bool {
        self.leg().zip(self.stand()).is_some_and(|(leg, stand)| leg.end == stand.tip)
    }
}

impl Tally {
    pub fn reports(&self) -> impl Iterator<Item = &LogReport> {
        self.0.values().flat_map(Reports::all)
    }

    /// Takes over the legs that `before`, the same round's last poll, has fetched whole. Each may cross several nodes, so it is
    /// asked for only once. One whose stand has moved is dropped, and the next poll asks again.
    pub fn keep_legs(&mut self, before: &mut Tally) {
        for (group, reports) in &mut self.0 {
            if let Some(old) = before.0.get_mut(group).filter(|old| old.is_shipped() && old.stand() == reports.stand())
                && let Some((_, report)) = reports.0.values_mut().next()
            {
                report.leg = old.0.values_mut().find_map(|(_, report)| report.leg.take());
            }
        }
    }

    pub fn stands(&self) -> impl Iterator<Item = &Stand> {
        self.0.values().filter_map(Reports::stand)
    }

    /// Whether this node's replica has applied the first key's stand, and so knows the tokens and the policy at the cut.
    pub fn is_informed(&self, node: &Addr) -> bool {
        self.0.values().any(|reports| {
            let stand = reports.stand().filter(|it| it.serves.is_some_and(|keys| keys.contains(Key(0))));
            stand.is_some_and(|stand| reports.0.values().any(|(at, it)| at == node && it.applied >= stand.tip.index))
        })
    }

    /// The latest date of any stand's records.
    pub fn present(&self) -> Timestamp {
        self.stands().map(|stand| stand.present).max().unwrap_or_default()
    }

    pub fn serves_every_key(&self) -> bool {
        gaps(Prefix::ROOT, &Vec::from_iter(self.stands().filter_map(|stand| stand.serves))).is_empty()
    }

    /// Whether a leader is making a copy that its trail cannot go on without.
    pub fn is_filling_gap(&self) -> bool {
        let mut leaders = self.0.values().filter_map(Reports::leader);
        leaders.any(|(_, report, lead)| lead.is_copying && report.can_continue == Some(false))
    }

    /// The stands that make up the cut, if it is whole. `trails` must include this poll's legs. `early` are the nodes that had not
    /// heard of the cut when its round began.
    pub fn whole_cut(
        &self,
        before: &Tally,
        trails: &BTreeMap<GroupId, Trail>,
        early: &BTreeSet<Addr>,
    ) -> Option<BTreeMap<GroupId, &Stand>> {
        let proven = self.0.iter().filter_map(|(&group, reports)| {
            let (id, _, lead) = reports.leader()?;
            let stand = lead.stand.as_ref().filter(|it| trails.get(&group).is_some_and(|trail| is_at(trail, it)))?;
            (early.contains(&reports.0[&id].0) && (lead.has_logged || reports.is_unanimous())).then_some((group, stand))
        });
        let proven = BTreeMap::from_iter(proven);
        let (mut cut, mut prefixes) = (BTreeMap::new(), Vec::new());
        for (&group, &stand) in &proven {
            if let Some(served) = stand.serves {
                cut.insert(group, stand);
                prefixes.push(served);
            }
            // Nobody serves a range between its seal and its activation, so it is as its giver has frozen it.
            if let Some(handoff) = stand.giving.filter(|_| stand.is_sealed)
                && let Some(&receiver) = proven.get(&handoff.receiving_group()).filter(|it| it.taking == Some(handoff))
            {
                cut.extend([(group, stand), (handoff.receiving_group(), receiver)]);
                prefixes.push(handoff.moving());
            }
        }
        prefixes.sort_by_key(|prefix| prefix.first());
        let is_once =
            prefixes.windows(2).all(|pair| !pair[0].overlaps(pair[1])) && gaps(Prefix::ROOT, &prefixes).is_empty();
        let has_logged = |group| self.0[group].leader().is_some_and(|(.., lead)| lead.has_logged);
        let has_stayed = |(group, stand): (_, &&Stand)| before.0.get(group).and_then(Reports::stand) == Some(*stand);
        (is_once && (cut.keys().all(has_logged) || cut.iter().all(has_stayed))).then_some(cut)
    }
}

fn is_at(Trail { tip, .. }: &Trail, stand: &Stand) -> bool {
    let digests_agree = tip.digest.zip(stand.tip.digest).is_none_or(|(own, theirs)| own == theirs);
    (tip.index, tip.term) == (stand.tip.index, stand.tip.term) && digests_agree
}

#[cfg(test)]
mod tests {
    use ledger::{Epoch, Handoff, Marker, Receiver};
    use wire::Tip;

    use super::*;

    const TIP: Tip = Tip { term: 2, index: 9, digest: Some(1) };

    fn serving(bits: &str) -> Stand {
        Stand { tip: TIP, serves: bits.parse().ok(), ..Stand::default() }
    }

    /// Groups 0, 1 and so on, each with three voters that agree. Replica 0 leads.
    fn tally(stands: &[Stand], has_logged: bool) -> Tally {
        let reports = |stand: &Stand| {
            let voters = Some(Vec::from_iter((0..3).map(ReplicaId)));
            let lead = LeadReport { stand: Some(stand.clone()), has_logged, voters, ..LeadReport::default() };
            let report = |id| {
                let lead = (id == 0).then(|| lead.clone());
                (
                    ReplicaId(id),
                    ("a".into(), LogReport { term: 2, last_index: 9, is_vouched: true, lead, ..Default::default() }),
                )
            };
            Reports((0..3).map(report).collect())
        };
        Tally((0..).map(GroupId).zip(stands.iter().map(reports)).collect())
    }

    fn is_whole(now: &Tally, before: &Tally, early: &str) -> bool {
        let trails = now.0.keys().map(|&group| (group, Trail { tip: TIP, ..Trail::default() })).collect();
        now.whole_cut(before, &trails, &[early.into()].into()).is_some()
    }

    #[test]
    fn an_idle_shard_counts_only_if_every_voter_agrees_and_no_stand_has_moved() {
        let halves = [serving("0"), serving("1")];
        let idle = || tally(&halves, false);
        assert!(is_whole(&idle(), &idle(), "a") && is_whole(&tally(&halves, true), &Tally::default(), "a"));
        let moved = [serving("0"), Stand { tip: Tip { index: 8, ..TIP }, ..serving("1") }];
        assert!(!is_whole(&idle(), &tally(&moved, false), "a"));

        let doubts: [fn(&mut LogReport); 3] = [|it| it.term += 1, |it| it.last_index += 1, |it| it.is_vouched = false];
        for doubt in doubts {
            let mut now = idle();
            now.0.values_mut().take(1).for_each(|it| doubt(&mut it.0.get_mut(&ReplicaId(2)).unwrap().1));
            assert!(!is_whole(&now, &idle(), "a"));
        }
        let mut now = idle();
        now.0.values_mut().take(1).for_each(|it| _ = it.0.remove(&ReplicaId(2)));
        assert!(!is_whole(&now, &idle(), "a"));
    }

    #[test]
    fn a_leader_that_may_have_had_the_cut_before_its_round_does_not_count() {
        assert!(!is_whole(&tally(&[serving("0"), serving("1")], true), &Tally::default(), "b"));
    }

    #[test]
    fn a_sealed_range_counts_only_if_its_receiver_is_known_to_wait() {
        let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(0) };
        let split = Some(Handoff { giver, receiver: Receiver::New(GroupId(1)) });
        let sealed = Stand { giving: split, is_sealed: true, ..serving("0") };
        let is_whole = |stands: &[Stand]| is_whole(&tally(stands, true), &Tally::default(), "a");
        assert!(is_whole(&[sealed.clone(), Stand { taking: split, tip: TIP, ..Stand::default() }]));
        assert!(is_whole(&[sealed.clone(), serving("1")]));
        assert!(!is_whole(&[sealed.clone(), serving("10")]) && !is_whole(&[sealed]));
    }
}
