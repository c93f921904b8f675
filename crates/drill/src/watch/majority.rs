//! When each range had no majority that was up, connected, reachable and able to vote.
//!
//! These times excuse stalls, so the rule is that **only a fault of the drill's own making excuses anything**.
//! A node that discards a good disk, or stays unvouched when it need not, is still counted on. A slow node and a
//! wrong clock excuse nothing, and neither does the drill's holding of a handoff.

use std::collections::{BTreeMap, BTreeSet};

use check::{Outage, Time};
use ledger::{GroupId, Prefix};
use wire::{Addr, Member};

use super::{Ailment, Entry, Fact, Picture, picture::Node, tending::outline};

/// Replays `entries`, which are in order of time, and leaves `picture` as it was after the last.
pub fn outages(picture: &mut Picture, entries: &[Entry]) -> Vec<Outage> {
    let (mut outages, mut open) = (Vec::<Outage>::new(), BTreeMap::new());
    for entry in entries {
        // Most entries are statuses in which only counts have changed.
        let last = picture.nodes.get(&entry.node).and_then(|node| node.status.as_ref());
        let is_news = !matches!(&entry.fact, Fact::Status(status) if last.map(outline) == Some(outline(status)));
        picture.observe(entry);
        if !is_news {
            continue;
        }
        let lacking = picture.lacking();
        for (_, index) in open.extract_if(.., |range, _| !lacking.contains(range)) {
            let outage: &mut Outage = &mut outages[index];
            outage.until = entry.at;
        }
        for (prefix, total) in lacking {
            open.entry((prefix, total)).or_insert_with(|| {
                outages.push(Outage { prefix, from: entry.at, until: Time::NEVER, total });
                outages.len() - 1
            });
        }
    }
    outages
}

impl Picture {
    /// The ranges without a majority now, and whether each lacks even one replica that can answer.
    fn lacking(&self) -> BTreeSet<(Prefix, bool)> {
        // This runs for every entry, and of a thousand shards only the few with a troubled voter can lack anything.
        let is_troubled =
            |node: &Node| !node.ailments.is_empty() || node.is_absent || node.has_lost_a_disk || node.vouched.is_some();
        let troubled =
            BTreeSet::from_iter(self.nodes.iter().filter(|(_, node)| is_troubled(node)).map(|(addr, _)| addr));
        let ailing = self.nodes.iter().filter(|(_, node)| node.is_awake() && !node.ailments.is_empty());
        let ailing = Vec::from_iter(ailing.map(|(addr, _)| addr));
        let is_at_risk = |group| self.voters(group).iter().any(|voter| troubled.contains(&voter.addr));
        let shards = self.shards.iter().filter(|(_, group)| is_at_risk(**group) && !self.has_majority(**group));
        let mut lacking: BTreeSet<_> =
            shards.map(|(prefix, group)| (*prefix, !self.can_answer(*group, &ailing))).collect();
        for handoff in self.open_handoffs().map(|progress| progress.handoff) {
            let (giver, receiver) = (handoff.giver.group, handoff.receiving_group());
            if self.has_majority(giver) && !(self.has_majority(receiver) && self.can_meet(giver, receiver)) {
                lacking.insert((handoff.moving(), !self.can_answer(giver, &ailing)));
            }
        }
        lacking
    }

    /// Whether some voter could be elected and serve: by a majority that is vouched for, or by all.
    fn has_majority(&self, group: GroupId) -> bool {
        let voters = self.voters(group);
        let able = || voters.iter().filter(|voter| self.is_able(voter));
        voters.is_empty()
            || able().any(|leader| {
                let around = || able().filter(|voter| self.are_linked(&leader.addr, &voter.addr));
                let vouched: Vec<_> = around().filter(|voter| self.is_vouched(voter)).map(|it| it.replica).collect();
                let is_quorum = self.groups[&group].roster.is_quorum(|voter| vouched.contains(&voter));
                around().count() == voters.len() || self.is_vouched(leader) && is_quorum
            })
    }

    fn can_meet(&self, giver: GroupId, receiver: GroupId) -> bool {
        let able = |group| self.voters(group).iter().filter(|voter| self.is_able(voter));
        self.voters(receiver).is_empty()
            || able(giver).any(|one| able(receiver).any(|other| self.are_linked(&one.addr, &other.addr)))
    }

    /// Whether every node that is awake can ask some replica whether a payee exists. Only those of them that are `ailing` can be cut
    /// from a replica that is not.
    fn can_answer(&self, group: GroupId, ailing: &[&Addr]) -> bool {
        let present = Vec::from_iter(self.voters(group).iter().filter(|voter| self.is_present(voter)));
        let is_linked = |asker: &Addr| present.iter().any(|voter| self.are_linked(asker, &voter.addr));
        if present.iter().any(|voter| self.ailments(&voter.addr).is_empty()) {
            ailing.iter().copied().all(is_linked)
        } else {
            !present.is_empty() && self.nodes.iter().all(|(addr, node)| !node.is_awake() || is_linked(addr))
        }
    }

    fn voters(&self, group: GroupId) -> &[Member] {
        self.groups.get(&group).map_or(&[], |group| &group.roster.voters)
    }

    /// Awake, with the disk that holds the replica.
    fn is_present(&self, voter: &Member) -> bool {
        self.nodes.get(&voter.addr).is_none_or(|node| {
            let has_disk = node.status.as_ref().is_some_and(|status| status.disk == voter.disk);
            node.is_awake() && (has_disk || !node.has_lost_a_disk)
        })
    }

    fn is_able(&self, voter: &Member) -> bool {
        let hinders = |ailment: &Ailment| matches!(ailment, Ailment::Lagging | Ailment::Unreachable { .. });
        self.is_present(voter) && !self.ailments(&voter.addr).iter().any(hinders)
    }

    fn is_vouched(&self, voter: &Member) -> bool {
        let vouched = self.nodes.get(&voter.addr).and_then(|node| node.vouched.as_ref());
        vouched.is_none_or(|vouched| vouched.contains(&voter.replica))
    }

    fn are_linked(&self, one: &Addr, other: &Addr) -> bool {
        let is_cut = |node, far: &Addr| {
            let cuts = |it: &Ailment| matches!(it, Ailment::Mute(nodes) | Ailment::Deaf(nodes) if nodes.contains(far));
            self.ailments(node).iter().any(cuts)
        };
        one == other || !is_cut(one, other) && !is_cut(other, one)
    }

    fn ailments(&self, node: &Addr) -> &[Ailment] {
        self.nodes.get(node).map_or(&[], |node| &node.ailments)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Handoff, Receiver};
    use wire::{Note, ReplicaId, Stage};

    use super::*;
    use crate::watch::{
        Loss,
        sample::{ROOT, addr, picture, roster, status},
    };

    /// Plays a fact each second from 1, on one shard with voters on nodes 1 to 3. Gives the outages in seconds.
    fn play(facts: impl IntoIterator<Item = (u64, Fact)>) -> Vec<(String, u64, Option<u64>)> {
        let entry = |((node, fact), second): (_, u64)| Entry { at: Time(second), node: addr(node), fact };
        let entries: Vec<_> = facts.into_iter().zip(1..).map(entry).collect();
        let outages = outages(&mut picture(), &entries).into_iter();
        outages.map(|it| (it.prefix.to_string(), it.from.0, (it.until != Time::NEVER).then_some(it.until.0))).collect()
    }

    /// Three facts: the node goes down, is started, and answers with this disk and nothing vouched for.
    fn restart(node: u64, loss: Loss, disk: u64) -> [(u64, Fact); 3] {
        let down = Ailment::Down(loss);
        [Fact::Ails(down.clone()), Fact::Heals(down), status(node, disk)].map(|fact| (node, fact))
    }

    fn pause(node: u64) -> (u64, Fact) {
        (node, Fact::Ails(Ailment::Paused))
    }

    #[test]
    fn a_minority_excuses_nothing_and_a_majority_is_back_once_it_answers() {
        assert_eq!(play([pause(1), pause(4), (2, Fact::Ails(Ailment::Skewed { ms: 1 }))]), []);
        assert_eq!(play([pause(1)].into_iter().chain(restart(2, Loss::Nothing, 2))), [("".into(), 2, Some(4))]);
    }

    #[test]
    fn a_disk_counts_as_lost_only_if_the_drill_damaged_it_and_the_node_gave_it_up() {
        let then_pause = |loss, disk| play(restart(2, loss, disk).into_iter().chain([pause(1)]));
        assert_eq!(then_pause(Loss::Disk, 99), [("".into(), 4, None)]);
        assert_eq!(then_pause(Loss::Disk, 2), []);
        assert_eq!(then_pause(Loss::Nothing, 99), []);
    }

    #[test]
    fn a_rebooted_voter_counts_only_among_all_until_it_is_vouched_for() {
        let both = restart(1, Loss::Witness, 1).into_iter().chain(restart(2, Loss::Witness, 2));
        assert_eq!(play(both), [("".into(), 4, Some(6))]);
        let vouched = Fact::Note(Note::Vouched { group: GroupId(1), replica: ReplicaId(1) });
        let facts = restart(1, Loss::Witness, 1).into_iter().chain([pause(2), (1, vouched)]);
        assert_eq!(play(facts), [("".into(), 4, Some(5))]);
    }

    #[test]
    fn in_a_swap_two_voters_of_four_are_enough_if_both_are_staying() {
        let roster = wire::Roster { version: 2, joint: Some(wire::Joint::Replacing(ReplicaId(3))), ..roster(1..=4) };
        let swap = || (1, Fact::Note(Note::Roster { group: GroupId(1), roster: roster.clone() }));
        assert_eq!(play([swap(), pause(3), pause(4)]), []);
        assert_eq!(play([swap(), pause(2), pause(3)]), [("".into(), 3, None)]);
    }

    #[test]
    fn a_cut_in_either_direction_parts_two_voters() {
        let mute = |node, far| (node, Fact::Ails(Ailment::Mute(vec![addr(far)])));
        assert_eq!(play([mute(1, 2), mute(3, 1), mute(2, 3)]), [("".into(), 3, None)]);
    }

    #[test]
    fn a_receiver_without_a_majority_excuses_only_the_moving_range() {
        let handoff = Handoff { giver: ROOT, receiver: Receiver::New(GroupId(2)) };
        let reaches = |stage| (1, Fact::Note(Note::Handoff { handoff, stage }));
        let placed = (4, Fact::Note(Note::Roster { group: GroupId(2), roster: roster(4..=6) }));
        let facts = [reaches(Stage::Begun), placed, pause(4), pause(5), reaches(Stage::Aborted)];
        assert_eq!(play(facts), [("1".into(), 4, Some(5))]);
    }
}
