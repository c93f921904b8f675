//! A leader's talk with its [`scribes`](super::scribes): it asks for their promises, dictates tips, and notices which are absent.
//!
//! **Invariant:** a scribe counts only by what its page shows. The timers here decide only when to ask, and when an operator's word is taken.
//!
//! While every voter keeps up, it only reads their pages, every few seconds. Once a voter is late, it dictates each entry as soon as
//! a majority has it, until that voter is again quicker than they are.

use std::time::Duration;

use wire::{Addr, FromScribe, Page, PeerMessage, PostId, ReplicaId, Scribe, ToScribe};

use super::{
    Consensus,
    state::Contact,
    timeouts::{
        DICTATION_DELAY, DICTATION_RETRY_INTERVAL, PROMISE_TIMEOUT, SCRIBE_CHECKS_PER_REPLACEMENT, SCRIBE_TIMEOUT,
    },
};
use crate::env::Env;

/// A dictation names so many of those before it, any of which may have been lost.
const MAX_UNSHOWN: usize = 8;

/// Asks a scribe for its page.
pub(crate) fn read_page(from: ReplicaId, scribe: &Scribe, env: &mut Env) {
    let reading = ToScribe::Dictate { from, post: scribe.post, term: 0, after: Vec::new(), tip: None };
    env.output.send(&scribe.addr, PeerMessage::ToScribe(reading.into()));
}

impl Contact {
    fn note_question(&mut self, env: &Env) {
        self.asked_at = env.now;
        self.unanswered_since.get_or_insert(env.now);
    }

    /// The pause grows with its silence, and so a scribe that has gone is asked about once a second.
    fn next_retry(&self) -> Duration {
        let silence = self.unanswered_since.map_or(Duration::ZERO, |since| self.asked_at - since);
        self.asked_at + (silence / 2).clamp(DICTATION_RETRY_INTERVAL, Duration::from_secs(1))
    }

    /// It is sent nothing new until it answers a retry.
    fn is_absent(&self, env: &Env) -> bool {
        self.has_no_post || self.unanswered_since.is_some_and(|since| env.now >= since + SCRIBE_TIMEOUT)
    }
}

impl Consensus {
    pub(super) fn contact(&self, post: PostId) -> Option<&Contact> {
        self.backing()?.contacts.iter().find(|it| it.scribe.post == post)
    }

    /// Whether its scribes would stand in for a voter now, and are likely to go on doing so.
    pub fn do_scribes_serve(&self, env: &Env) -> bool {
        self.may_use_scribes() && self.do_scribes_answer(env)
    }

    pub(super) fn do_scribes_answer(&self, env: &Env) -> bool {
        let serves = |it: &Scribe| self.contact(it.post).is_none_or(|it| !it.is_absent(env) && !it.resigns);
        self.scribes().iter().all(serves)
    }

    /// For how long a scribe has not answered this leader. It is the longest time there is for one that has no post, or wants none.
    pub fn silence_of_scribe(&self, post: PostId, env: &Env) -> Duration {
        match self.contact(post) {
            Some(it) if it.has_no_post || it.resigns => Duration::MAX,
            contact => contact.and_then(|it| it.unanswered_since).map_or(Duration::ZERO, |since| env.now - since),
        }
    }

    pub fn hear_of_resignation(&mut self, post: PostId) {
        self.backing_mut().contacts.iter_mut().filter(|it| it.scribe.post == post).for_each(|it| it.resigns = true);
    }

    fn keep_contacts(&mut self, env: &Env) {
        let scribes = self.scribes();
        if !self.backing.contacts.iter().map(|it| &it.scribe).eq(scribes.iter()) {
            let contact = |scribe: &Scribe| Contact { scribe: scribe.clone(), asked_at: env.now, ..Contact::default() };
            self.backing.contacts = scribes.iter().map(contact).collect();
        }
    }

    /// Whether a voter is known to be away, so that there is no point in waiting for it.
    fn lacks_voter(&self, env: &Env) -> bool {
        let is_away = |voter| self.is_cut_off(voter) || self.absence(voter, env) >= SCRIBE_TIMEOUT;
        self.roster.voters.iter().any(|voter| is_away(voter.replica))
    }

    /// Asks the scribes for what this leader needs of them. One that may be an old copy must give them no tip, or it would shut out
    /// the latest folders. The exceptions are one that is overruled, and one whose first entry would commit a change of scribes.
    pub fn dictate(&mut self, may_give_tips: bool, env: &mut Env) {
        self.keep_contacts(env);
        if self.backing.contacts.is_empty() {
            return;
        }
        let log = &self.raw.raft.raft_log;
        let (is_withheld, index) = (self.is_victory_withheld(), self.last_on_quorum().min(log.persisted));
        let is_wanted = match is_withheld {
            true => !self.backing.is_unopposed || self.backing.awaits_check && self.may_use_scribes(),
            false => {
                (may_give_tips || !self.are_scribes_settled())
                    && self.of_own_term(index) > self.last_shared()
                    && self.owes_scribes(index)
            }
        };
        // The last voter has so long for each entry, though one is timed at once.
        let shared = if is_withheld { 0 } else { self.last_shared().max(self.backing.won_with.index) };
        self.backing.late_since.take_if(|(late, _)| !is_wanted || *late <= shared && !is_withheld);
        if !is_wanted {
            return;
        }
        let since = self.backing.late_since.get_or_insert((index, env.now)).1;
        if !(self.backing.is_dictating || self.lacks_voter(env) || env.is_due(since + DICTATION_DELAY)) {
            return;
        }
        self.backing.is_dictating = true;
        self.backing.has_waited_for_scribes |= is_withheld && env.is_due(since + PROMISE_TIMEOUT);
        let (from, term, tip) = (self.id(), self.term(), (!is_withheld).then(|| self.offer_tip(index)));
        for contact in &mut self.backing.contacts {
            let is_done = if is_withheld { contact.endorses.is_some() } else { contact.taken >= index };
            let is_new = tip.map_or(!contact.is_promise_asked, |tip| contact.sent.last() != Some(&tip));
            let is_news = is_new && !contact.is_absent(env);
            if is_done || contact.has_no_post || !is_news && !env.is_due(contact.next_retry()) {
                continue;
            }
            let after = [contact.shown].iter().chain(&contact.sent).copied().collect();
            let dictation = ToScribe::Dictate { from, post: contact.scribe.post, term, after, tip };
            env.output.send(&contact.scribe.addr, PeerMessage::ToScribe(dictation.into()));
            contact.is_promise_asked = true;
            contact.sent.extend(tip.filter(|_| is_new));
            contact.sent.drain(..contact.sent.len().saturating_sub(MAX_UNSHOWN));
            contact.note_question(env);
        }
    }

    /// Whether the scribes' word on this entry could still commit it, or let a mark cover it.
    fn owes_scribes(&self, index: u64) -> bool {
        index > self.raw.raft.raft_log.committed || !self.is_backed()
    }

    /// Reads the pages now and then, to find out whether the scribes are there. All of a node's leaders do so at the same ticks.
    pub(super) fn check_scribes(&mut self, env: &mut Env) {
        self.keep_contacts(env);
        let interval = match self.lacks_voter(env) {
            true => SCRIBE_TIMEOUT,
            false => env.config.limits.replace_after / SCRIBE_CHECKS_PER_REPLACEMENT,
        };
        let (from, round) = (self.id(), |time: Duration| time.as_nanos() / interval.as_nanos().max(1));
        for contact in &mut self.backing.contacts {
            let is_due = match contact.unanswered_since {
                Some(_) => env.now >= contact.next_retry(),
                None => round(env.now) > round(contact.asked_at),
            };
            if is_due {
                read_page(from, &contact.scribe, env);
                contact.note_question(env);
            }
        }
    }

    /// The connection to a node has broken. If it is a scribe's, it is asked at the next tick.
    pub(super) fn suspect_scribe(&mut self, node: &Addr) {
        let suspects = self.backing.contacts.iter_mut().filter(|it| it.scribe.addr == *node);
        suspects.filter(|it| it.unanswered_since.is_none()).for_each(|it| it.asked_at = Duration::ZERO);
    }

    pub fn hear_page(&mut self, post: PostId, page: Option<Page>, env: &mut Env) {
        self.note_page(post, page, env);
        let Some(place) = self.backing().and_then(|it| it.contacts.iter().position(|it| it.scribe.post == post)) else {
            return;
        };
        let contact = &mut self.backing.contacts[place];
        (contact.unanswered_since, contact.has_no_post) = (None, page.is_none());
        let Some(page) = page else { return };
        let is_promised = (page.term, page.leader) == (self.term(), self.id());
        if page.term >= self.term() && !is_promised {
            self.step_down_to(page.term);
            return self.retract_uncommitted();
        }
        // A tip whose digest is unknown must not pass for any entry in its place.
        let taken = if is_promised && self.tip_at(page.tip.index) == page.tip { page.tip.index } else { 0 };
        let (taken, covers, shared) = (self.of_own_term(taken), self.covers(page.tip), self.last_shared());
        let (is_withheld, contact) = (self.is_victory_withheld(), &mut self.backing.contacts[place]);
        if covers && (page.tip.term, page.tip.index) > (contact.shown.term, contact.shown.index) {
            contact.shown = page.tip;
            contact.sent.retain(|sent| (sent.term, sent.index) > (page.tip.term, page.tip.index));
        }
        if is_promised && is_withheld {
            contact.endorses = Some(covers);
        }
        if taken > contact.taken {
            (contact.taken, self.backing.is_dictating) = (taken, taken > shared);
        }
        if page.writer == self.id() {
            self.hear_of_own_tip(page.tip);
        } else if let Some(writer) = self.roster.member(page.writer).filter(|_| is_withheld) {
            let written = FromScribe::Written(page.tip).into();
            env.output.send(&writer.addr, PeerMessage::FromScribe(writer.replica, written));
        }
    }
}
