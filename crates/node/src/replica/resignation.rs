//! Ends a survivor's right to lead alone, in the archive, where no snapshot of its machine can bring it back.
//!
//! **Invariant:** a replica that has [led alone](crate::consensus::Consensus::leads_alone) takes no further part until the newest log mark
//! has a later term, or another leader in that term. So a copy of it from that time can store no mark, and commit nothing.
//!
//! Say that n1 is saved while it leads alone, and n2 and n3 then return. What all three commit needs no mark, so without this one a
//! restored n1 would find nothing against itself, and would rebuild the shard without those payments.

use std::time::Duration;

use wire::LogMark;

use super::timeouts::REBUILD_RETRY_INTERVAL;
use crate::{ArchiveTask, Office, env::Env, group::Group};

pub(crate) enum Resignation {
    /// If one is owed, the newest mark is to be read at this time.
    Due(Duration),
    /// Each names the term that it has to reach. No leader has asked in that office, so no answer to one is mistaken for its own.
    Reading(Office),
    Writing(Office),
}

impl Default for Resignation {
    fn default() -> Resignation {
        Resignation::Due(Duration::ZERO)
    }
}

impl Resignation {
    pub fn advance(&mut self, group: &Group, env: &mut Env) {
        let consensus = &group.consensus;
        if consensus.is_resigning() && matches!(*self, Resignation::Due(at) if env.is_due(at)) {
            let office = Office { group: group.id, leader: consensus.id(), term: consensus.term() + 1 };
            env.use_archive(ArchiveTask::ReadLogMark(office));
            *self = Resignation::Reading(office);
        }
    }

    pub fn read(&mut self, office: Office, result: &Result<Option<LogMark>, String>, group: &mut Group, env: &mut Env) {
        match result {
            _ if !matches!(*self, Resignation::Reading(own) if own == office) => {}
            Err(_) => *self = Resignation::Due(env.now + REBUILD_RETRY_INTERVAL),
            Ok(Some(newest)) if newest.outranks(office.term - 1, office.leader) => self.end(newest.term, group, env),
            Ok(newest) => {
                let number = newest.as_ref().map_or(0, |it| it.number + 1);
                let (tip, crews) = newest.clone().map_or_else(Default::default, |it| (it.tip, it.crews));
                let mark = LogMark { number, term: office.term, leader: office.leader, tip, crews };
                env.use_archive(ArchiveTask::WriteLogMark(office, mark));
                *self = Resignation::Writing(office);
            }
        }
    }

    /// Nobody who leads alone can follow a ruined mark either.
    pub fn found_ruined(&mut self, office: Office, group: &mut Group, env: &Env) {
        if matches!(*self, Resignation::Reading(own) if own == office) {
            self.end(office.term, group, env);
        }
    }

    pub fn written(&mut self, office: Office, result: &Result<bool, String>, group: &mut Group, env: &Env) {
        match result {
            _ if !matches!(*self, Resignation::Writing(own) if own == office) => {}
            Ok(true) => self.end(office.term, group, env),
            Ok(false) => *self = Resignation::default(),
            Err(_) => *self = Resignation::Due(env.now + REBUILD_RETRY_INTERVAL),
        }
    }

    fn end(&mut self, marked_term: u64, group: &mut Group, env: &Env) {
        *self = Resignation::default();
        group.consensus.end_solitude(marked_term, env);
    }
}
