//! Hands each result from the archive to the part of the node that asked for it.

use crate::{
    ArchiveResult, Node, Office, backup::fence::Fence, context::network, env::Env, group::Group,
    history::stand_in::StandIn, replica::Replica,
};

impl Node {
    fn tell_stand_in<T>(
        &mut self,
        office: Office,
        result: Result<T, String>,
        tell: impl FnOnce(&mut StandIn, &Result<T, String>, &mut Group, &mut Env),
    ) {
        if let Some(replica) = self.replicas.get_mut(&office.leader).filter(|it| it.group.office() == Some(office)) {
            tell(&mut replica.stand_in, &result, &mut replica.group, &mut self.cx.env);
        }
        if let Err(reason) = result {
            self.cx.archive.write_failed(reason, &self.cx.env);
        }
    }

    pub(super) fn hear_archive(&mut self, result: ArchiveResult) {
        match result {
            ArchiveResult::Checked(result) => self.cx.archive.checked(result, &self.cx.env),
            ArchiveResult::Fenced | ArchiveResult::FenceClosed => {
                self.fence = Some(Fence::seen(&self.cx.hints, &mut self.cx.env))
            }
            ArchiveResult::Halted => self.halt(self.cx.env.format),
            ArchiveResult::Lease(result) => {
                if result.is_ok() {
                    self.cx.clock.hear_fence();
                }
                self.cx.lease.looked(result, &mut self.cx.hints)
            }
            ArchiveResult::StoreTime { since, shown } => {
                self.cx.lease.hear_store(shown.clone());
                self.hear_store(since, shown)
            }
            ArchiveResult::Leaps(leaps) => self.cx.clock.hear_leaps(leaps),
            ArchiveResult::FirstStart(clocks) => self.cx.lease.recall_first_start(clocks),
            ArchiveResult::FenceTakesWrites(takes) => self.cx.lease.is_fence_unwritable = !takes,
            // The last run stopped before it had logged the revocations that came with that lease.
            ArchiveResult::KeptLease(_) if self.awaits_inheritance() => {}
            ArchiveResult::KeptLease(lease) => self.cx.lease.recall(lease),
            ArchiveResult::Foreign(reason) => self.cx.archive.found_foreign(reason, &self.cx.env),
            ArchiveResult::Founding(found) => self.refounding.answered(found, &mut self.replicas, &mut self.cx.env),
            ArchiveResult::Owner(owner) => {
                self.cx.archive.found_owner(owner);
                self.joining.found_owner(owner, &mut self.cx.env)
            }
            ArchiveResult::Written(file, result) => {
                let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
                leaders
                    .for_each(|leader| leader.file_written(file, result.is_ok(), &mut self.cx.archive, &self.cx.env));
                match result {
                    Ok(()) => self.cx.archive.uploaded(),
                    Err(reason) => self.cx.archive.write_failed(reason, &self.cx.env),
                }
            }
            ArchiveResult::MarkWritten(mark, result) => {
                let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
                leaders.for_each(|leader| leader.mark_written(mark, result.is_ok(), &self.cx.env));
                result.unwrap_or_else(|reason| self.cx.archive.write_failed(reason, &self.cx.env));
            }
            ArchiveResult::Marks(group, marks) => {
                let of_group = self.replicas.values_mut().filter(|it| it.group.id == group);
                for Replica { leader, group, rebuild, .. } in of_group {
                    rebuild.archive_marks_read(marks.as_deref().ok(), group, &self.cx.env);
                    leader.iter_mut().for_each(|it| it.marks_read(marks.as_deref().ok(), group, &self.cx.env));
                }
                // No file can be written until the marks have been read.
                if let Err(reason) = marks {
                    self.cx.archive.write_failed(reason, &self.cx.env);
                }
            }
            ArchiveResult::LogMarkRead(office, result) => {
                if let Some(replica) = self.replicas.get_mut(&office.leader) {
                    let env = &mut self.cx.env;
                    result.iter().for_each(|newest| replica.check_itself_against(newest.as_ref(), env));
                    replica.resignation.read(office, &result, &mut replica.group, env);
                    replica.rebuild.log_mark_read(office, &result, &replica.group, env);
                }
                self.tell_stand_in(office, result, StandIn::read)
            }
            ArchiveResult::LogMarkRuined(office, number, reason) => {
                if let Some(replica) = self.replicas.get_mut(&office.leader) {
                    replica.check_itself_against(None, &mut self.cx.env);
                    replica.resignation.found_ruined(office, &mut replica.group, &self.cx.env);
                    replica.rebuild.log_mark_ruined(office, &self.cx.env);
                }
                self.tell_stand_in::<()>(office, Err(reason), |it, _, group, env| it.found_ruined(number, group, env))
            }
            ArchiveResult::LogMarkWritten(office, result) => {
                if let Some(replica) = self.replicas.get_mut(&office.leader) {
                    replica.resignation.written(office, &result, &mut replica.group, &self.cx.env);
                }
                self.tell_stand_in(office, result, StandIn::written)
            }
            ArchiveResult::PartWritten(part, result) => {
                let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
                leaders.for_each(|leader| leader.part_written(part, &result, &mut self.cx.env));
                if result.is_ok() {
                    self.cx.archive.uploaded();
                }
            }
            ArchiveResult::PartRead(part, slices) => {
                let loads = |it: &&mut Replica| it.group.shard.loading().is_some_and(|it| it.plan.copy == part.copy);
                if let Some(Replica { leader: Some(leader), .. }) = self.replicas.values_mut().find(loads) {
                    leader.part_read(part.number, slices, &self.cx.env);
                }
            }
            ArchiveResult::ManifestWritten(result) => {
                self.backups.manifest_written(result, &self.cx.clock, network!(self.cx))
            }
            ArchiveResult::BackupFound(Ok(newest)) => self.backups.found(newest, &self.cx.clock, network!(self.cx)),
            ArchiveResult::BackupFound(Err(_)) => {
                self.backups.not_found(self.cx.archive.is_reached(), &self.cx.clock, network!(self.cx))
            }
            ArchiveResult::SegmentWritten(segment, is_durable) => self.segment_written(segment, is_durable),
            ArchiveResult::WaybillWritten(is_ours) => self.rounds.written(is_ours, self.cx.env.now),
            ArchiveResult::WaybillRead(newest) => {
                let polled = self.polled_cut();
                self.rounds.read(newest, polled, &self.cx.clock, &mut self.cx.cut, self.cx.env.now)
            }
            ArchiveResult::LogLacks(waybill) => self.rounds.note_loss(waybill),
            ArchiveResult::RevocationsWritten(result) => self.tokens.archived(result.ok(), &mut self.cx.env),
            ArchiveResult::RebuildsRecorded(Ok(rebuilds)) => self.cx.rebuilds.recorded(rebuilds, &mut self.cx.env),
            ArchiveResult::RebuildsRecorded(Err(reason)) => {
                self.cx.rebuilds.not_recorded(&self.cx.env);
                self.cx.archive.write_failed(reason, &self.cx.env)
            }
            ArchiveResult::Rebuilds { found: None, .. } => {}
            ArchiveResult::Rebuilds { since, found: Some(found) } => {
                self.hear_of_rebuilds(found);
                self.cx.rebuilds.searched(since)
            }
            ArchiveResult::KeptAtFence(kept) => self.tokens.hear_fence(kept, &mut self.cx.env),
            ArchiveResult::Revoked(revoked) => self.tokens.revoke_listed(revoked, &mut self.cx.env),
            ArchiveResult::Lost(files) => self.cx.archive.lost_files = files,
            ArchiveResult::Found(ended) => self.finder.ended(ended.0, ended.1, &mut self.cx.env),
            ArchiveResult::Replayed(ended) => self.replays.ended(ended.0, ended.1, &mut self.cx.env),
            ArchiveResult::Read(query, excerpts) => self.cx.archive.read(query, excerpts, &mut self.cx.env),
        }
    }
}
