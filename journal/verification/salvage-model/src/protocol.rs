//! The protocol of the project's ARCHITECTURE.md. A group is one atomic state machine, with one account per key.

pub const KEYS: usize = 4;
pub const TRANSFERS: usize = 4;

/// A prefix, as the set of keys under it.
pub type Keys = u8;

pub fn each(keys: Keys) -> impl Iterator<Item = usize> {
    (0..KEYS).filter(move |&k| has(keys, k))
}
pub fn has(set: u8, i: usize) -> bool {
    set >> i & 1 == 1
}
fn lowest(keys: Keys) -> usize {
    keys.trailing_zeros() as usize
}

/// One rule broken on purpose, or one place where the text can be read two ways.
#[derive(Clone, Copy, PartialEq, Debug)]
#[rustfmt::skip]
#[allow(dead_code)]
pub enum Bug {
    None, CheckOnArrival, AbortAfterSeal, MergeMaxCursor, MergeMinCursor, LocalSkipsCursor, StreamRestarts,
    NoBusyCheck, NoTombstone, ExpectIgnoresEpoch, DropOnTimeout, DeletionsNotCopied, NoDigest, MergeEpochFromD,
    NoFundsCheck, NoFloor, RejectionsForgotten,
    NoOrphanRule, ExpectAfterActivate, SealPublishesBoth, ReleaseNeedsCover, SettledFromOutbox,
    EpochAlone, HandoffsGoOn, ReceiverKeepsEpoch, StreamsStayOpen, OneRound, OutboxesUnread, TwoOperators,
    SurveyInTurns,
}

#[derive(Clone)]
pub struct Setup {
    pub shards: Vec<(Keys, u8)>,
    pub balances: [i8; KEYS],
    /// (payer, payee). Each moves one unit, and its position is its id.
    pub transfers: Vec<(usize, usize)>,
    pub handoffs: u8,
    pub losses: u32,
    pub forget_ids: bool,
    pub empty_deliveries: bool,
    pub bug: Bug,
}

/// Everything filed under one key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Debug)]
pub struct Filed {
    pub balance: i8,
    pub remembered: u8,
    floor: u8,
    /// This key's stream: its last number, and the number of each unacknowledged receipt (0: none).
    pub last: u8,
    pub outbox: [u8; TRANSFERS],
    /// How far each stream has been credited to this key.
    pub cursor: [u8; KEYS],
    /// Its history. A debit names its stream and number, and a credit does not.
    pub debited: u8,
    pub credited: u8,
    pub receipts: [Option<(u8, u8)>; TRANSFERS],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Marker {
    pub keys: Keys,
    pub epoch: u8,
    pub group: u8,
}

/// `moving` is the prefix given away, with S's epoch and id. `into` is the marker that a merge names.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Handoff {
    pub id: u8,
    pub moving: Marker,
    pub to: u8,
    pub into: Option<Marker>,
}

/// Anything that can be an entry in a group's log.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Entry {
    // Proposed by a client or by the group's leader, at any time.
    Pay(u8),
    Forget(u8),
    Begin(Handoff),
    Abort,
    // Carried by messages.
    Seen(Marker),
    Create(Handoff),
    Expect(Handoff),
    Seal(Handoff),
    Import {
        handoff: Handoff,
        key: u8,
        index: u8,
        filed: Filed,
    },
    /// `frozen` stands for a digest without collisions; `carries` says whether the last changes come too.
    Activate {
        handoff: Handoff,
        frozen: [Filed; KEYS],
        index: [u8; KEYS],
        carries: bool,
    },
    Aborted(Handoff),
    Deliver {
        stream: u8,
        under: Keys,
        upto: u8,
        receipts: [u8; TRANSFERS],
    },
    Ack {
        stream: u8,
        key: u8,
        upto: u8,
    },
    Salvage(crate::salvage::Act),
    Level {
        key: u8,
        streams: Keys,
        upto: u8,
    },
    // Only with a planted bug.
    PayCheckedEarlier {
        group: u8,
        id: u8,
    },
    Timeout,
    CreditLocally(u8),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Life {
    #[default]
    Unborn,
    Waiting(Handoff),
    Active(Option<Handoff>),
    Tombstone,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub life: Life,
    pub serves: Keys,
    pub epoch: u8,
    pub filed: [Filed; KEYS],
    pub giving: Option<Handoff>,
    pub sealed: bool,
    /// Stands for S's log index: it rises with each change to a moving key.
    index: [u8; KEYS],
    aborted: u16,
    pub taking: Option<Handoff>,
    staging: [(u8, Filed); KEYS],
}

/// What an outside observer has seen. The protocol never reads it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Observed {
    pub debits: [u8; TRANSFERS],
    pub credits: [u8; TRANSFERS],
    pub rejected: u8,
}

impl Group {
    pub fn first(serves: Keys, epoch: u8, balances: [i8; KEYS]) -> Group {
        let mut group = Group { life: Life::Active(None), serves, epoch, ..Group::default() };
        each(serves).for_each(|k| group.filed[k].balance = balances[k]);
        group
    }

    /// Applies one entry. An entry that is refused changes nothing.
    pub fn apply(&mut self, me: u8, entry: &Entry, setup: &Setup, seen: &mut Observed) {
        let (bug, before) = (setup.bug, self.filed);
        let free = bug == Bug::NoBusyCheck || (self.giving.is_none() && self.taking.is_none());
        match *entry {
            Entry::Pay(t) if has(self.serves, setup.transfers[t as usize].0) => self.pay(t as usize, setup, seen),
            Entry::PayCheckedEarlier { group, id } if group == me && self.sealed => self.pay(id as usize, setup, seen),
            Entry::Forget(t) => {
                let payer = setup.transfers[t as usize].0;
                let filed = &mut self.filed[payer];
                if has(self.serves, payer) && has(filed.remembered, t as usize) {
                    filed.remembered &= !(1 << t);
                    filed.floor = if bug == Bug::NoFloor { 0 } else { filed.floor.max(t + 1) };
                }
            }
            Entry::Deliver { stream, under, upto, receipts } => {
                for key in each(under & self.serves) {
                    let (filed, stream) = (&mut self.filed[key], stream as usize);
                    for (t, &(_, payee)) in setup.transfers.iter().enumerate() {
                        if payee == key && receipts[t] > filed.cursor[stream] {
                            filed.balance += 1;
                            filed.credited |= 1 << t;
                            seen.credits[t] += 1;
                        }
                    }
                    filed.cursor[stream] = filed.cursor[stream].max(upto);
                }
            }
            Entry::Ack { stream, key, upto } if has(self.serves, stream as usize) => {
                for (number, &(_, payee)) in self.filed[stream as usize].outbox.iter_mut().zip(&setup.transfers) {
                    if payee == key as usize && *number <= upto {
                        *number = 0;
                    }
                }
            }
            Entry::Level { key, streams, upto } => {
                each(streams).for_each(|s| self.filed[key as usize].cursor[s] = upto)
            }
            Entry::CreditLocally(t) => {
                let (t, payee) = (t as usize, setup.transfers[t as usize].1);
                if let Some(k) = each(self.serves).find(|&k| self.filed[k].outbox[t] > 0 && has(self.serves, payee)) {
                    self.filed[k].outbox[t] = 0;
                    self.filed[payee].balance += 1;
                    seen.credits[t] += 1;
                }
            }

            // S's side of a handoff.
            Entry::Begin(h) if free && self.giving.is_none() => self.giving = Some(h),
            Entry::Abort if !self.sealed || bug == Bug::AbortAfterSeal => {
                if let Some(h) = self.giving {
                    self.aborted |= 1 << h.id;
                    self.serves |= h.moving.keys;
                    (self.giving, self.sealed, self.index) = (None, false, [0; KEYS]);
                }
            }
            Entry::Seal(h) if self.giving == Some(h) && !self.sealed => {
                self.sealed = true;
                self.serves &= !h.moving.keys;
                self.epoch += h.into.is_none() as u8;
            }
            Entry::Seen(marker) => self.see(me, marker, bug),

            // D's side.
            Entry::Create(h) if h.to == me && self.life == Life::Unborn => self.life = Life::Waiting(h),
            Entry::Expect(h) if h.to == me && free && self.taking.is_none() => {
                let fits = match h.into {
                    Some(m) => m.keys == self.serves && (m.epoch == self.epoch || bug == Bug::ExpectIgnoresEpoch),
                    None if bug == Bug::ExpectAfterActivate && self.life == Life::Active(Some(h)) => true,
                    None => self.life == Life::Waiting(h),
                };
                self.taking = fits.then_some(h);
            }
            Entry::Import { handoff, key, index, filed } if self.taking == Some(handoff) => {
                self.stage(key as usize, index, filed, bug)
            }
            Entry::Activate { handoff, frozen, index, carries } if self.taking == Some(handoff) => {
                let keys = handoff.moving.keys;
                each(keys).filter(|_| carries).for_each(|k| self.stage(k, index[k] + 1, frozen[k], bug));
                if bug == Bug::NoDigest || each(keys).all(|k| self.staging[k].1 == frozen[k]) {
                    self.activate(handoff, bug);
                }
            }
            Entry::Aborted(h) if self.life == Life::Waiting(h) => self.retire(bug),
            Entry::Aborted(h) if self.taking == Some(h) => (self.taking, self.staging) = Default::default(),
            Entry::Timeout => (self.taking, self.staging) = Default::default(),
            _ => {}
        }
        for k in each(self.giving.map_or(0, |h| h.moving.keys)) {
            self.index[k] += (self.filed[k] != before[k]) as u8;
        }
    }

    fn pay(&mut self, t: usize, setup: &Setup, seen: &mut Observed) {
        let (payer, payee) = setup.transfers[t];
        let account = &mut self.filed[payer];
        if has(account.remembered, t) || (t as u8) < account.floor {
            return;
        }
        if account.balance < 1 && setup.bug != Bug::NoFundsCheck {
            account.remembered |= ((setup.bug != Bug::RejectionsForgotten) as u8) << t;
            seen.rejected |= 1 << t;
            return;
        }
        account.remembered |= 1 << t;
        account.balance -= 1;
        account.debited |= 1 << t;
        seen.debits[t] += 1;
        if has(self.serves, payee) {
            self.filed[payee].balance += 1;
            self.filed[payee].credited |= 1 << t;
            seen.credits[t] += 1;
        } else {
            let key = lowest(self.serves).min(payer);
            let stream = &mut self.filed[key];
            stream.last += 1;
            stream.outbox[t] = stream.last;
            self.filed[payer].receipts[t] = Some((key as u8, stream.last));
        }
    }

    /// `Release`, and the one rule that the design's first draft lacks: a waiting group gives up when
    /// its lowest key has gone, in a later epoch, to somebody else.
    fn see(&mut self, me: u8, marker: Marker, bug: Bug) {
        if let Life::Waiting(Handoff { moving, .. }) = self.life {
            let overtaken = marker.group != me && marker.epoch > moving.epoch && has(marker.keys, lowest(moving.keys));
            if overtaken && bug != Bug::NoOrphanRule {
                self.retire(bug);
            }
        }
        // A lost giver never says that it has aborted.
        if self
            .taking
            .is_some_and(|h| h.into.is_some() && marker.epoch > h.moving.epoch && marker.keys & h.moving.keys != 0)
        {
            (self.taking, self.staging) = Default::default();
        }
        let Some(Handoff { moving, into, .. }) = self.giving.filter(|_| self.sealed) else { return };
        let overlap = marker.keys & moving.keys;
        let over = if bug == Bug::ReleaseNeedsCover { overlap == moving.keys } else { overlap != 0 };
        if over && marker.epoch > moving.epoch {
            each(moving.keys).for_each(|k| self.filed[k] = Filed::default());
            (self.giving, self.sealed, self.index) = (None, false, [0; KEYS]);
            if into.is_some() {
                self.retire(bug);
            }
        }
    }

    pub fn retire(&mut self, bug: Bug) {
        let life = if bug == Bug::NoTombstone { Life::Unborn } else { Life::Tombstone };
        *self = Group { life, ..Group::default() };
    }

    fn stage(&mut self, key: usize, index: u8, mut filed: Filed, bug: Bug) {
        let (staged_index, staged) = self.staging[key];
        if bug == Bug::DeletionsNotCopied {
            filed.remembered |= staged.remembered;
            (0..TRANSFERS).for_each(|t| filed.outbox[t] = filed.outbox[t].max(staged.outbox[t]));
        }
        if index > staged_index {
            self.staging[key] = (index, filed);
        }
    }

    fn activate(&mut self, h: Handoff, bug: Bug) {
        each(h.moving.keys).for_each(|k| self.filed[k] = self.staging[k].1);
        (self.taking, self.staging) = Default::default();
        self.serves = h.moving.keys | h.into.map_or(0, |m| m.keys);
        self.epoch = 1 + if bug == Bug::MergeEpochFromD { self.epoch } else { self.epoch.max(h.moving.epoch) };
        if h.into.is_none() {
            self.life = Life::Active(Some(h));
            if bug == Bug::StreamRestarts {
                self.filed[lowest(self.serves)].last = 0;
            }
        } else if matches!(bug, Bug::MergeMaxCursor | Bug::MergeMinCursor) {
            for stream in 0..KEYS {
                let all = each(self.serves).map(|k| self.filed[k].cursor[stream]);
                let one = if bug == Bug::MergeMaxCursor { all.max() } else { all.min() };
                each(self.serves).for_each(|k| self.filed[k].cursor[stream] = one.unwrap());
            }
        }
    }

    /// Every message that a leader could derive from this committed state. `begun` answers D's questions.
    pub fn messages(&self, me: u8, setup: &Setup, begun: &[Handoff], send: &mut impl FnMut(Entry)) {
        if self.serves != 0 {
            send(Entry::Seen(Marker { keys: self.serves, epoch: self.epoch, group: me }));
        }
        begun.iter().filter(|h| self.aborted >> h.id & 1 == 1).for_each(|&h| send(Entry::Aborted(h)));
        if let Some(h) = self.taking {
            send(Entry::Seal(h)); // "I expect it": S may seal at any time after hearing this.
        }
        if let Some(handoff) = self.giving {
            if handoff.into.is_none() {
                send(Entry::Create(handoff));
            }
            send(Entry::Expect(handoff));
            let mut frozen = [Filed::default(); KEYS];
            for k in each(handoff.moving.keys) {
                frozen[k] = self.filed[k];
                send(Entry::Import { handoff, key: k as u8, index: self.index[k] + 1, filed: self.filed[k] });
            }
            if self.sealed {
                send(Entry::Activate { handoff, frozen, index: self.index, carries: false });
                send(Entry::Activate { handoff, frozen, index: self.index, carries: true });
                if setup.bug == Bug::SealPublishesBoth && handoff.into.is_none() {
                    send(Entry::Seen(Marker { keys: handoff.moving.keys, epoch: self.epoch, group: handoff.to }));
                }
            }
        }
        for key in each(self.serves) {
            let filed = &self.filed[key];
            // The courier's map may be any map at all, so it may ask for any prefix.
            for upto in 1..=filed.last {
                for under in [0b1111, 0b0011, 0b1100, 1, 2, 4, 8] {
                    let mut receipts = [0; TRANSFERS];
                    for (t, &(_, payee)) in setup.transfers.iter().enumerate() {
                        receipts[t] = if has(under, payee) && filed.outbox[t] <= upto { filed.outbox[t] } else { 0 };
                    }
                    if setup.empty_deliveries || receipts != [0; TRANSFERS] {
                        send(Entry::Deliver { stream: key as u8, under, upto, receipts });
                    }
                }
            }
            for stream in 0..KEYS as u8 {
                (1..=filed.cursor[stream as usize]).for_each(|upto| send(Entry::Ack { stream, key: key as u8, upto }));
            }
            for (t, &(payer, _)) in setup.transfers.iter().enumerate() {
                if setup.bug == Bug::CheckOnArrival && payer == key {
                    send(Entry::PayCheckedEarlier { group: me, id: t as u8 });
                }
            }
        }
    }
}
