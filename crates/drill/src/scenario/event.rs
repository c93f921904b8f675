//! An event: something that an operator asks for, or that goes wrong.

use std::{num::NonZeroU16, str::FromStr, time::Duration};

use ledger::Prefix;
use serde::Deserialize;
use wire::Stage;

use super::{Seconds, Share, require};

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Written")]
pub struct Event {
    /// For people: "pause leader:01 when sealed".
    pub title: String,
    pub action: Action,
    /// It waits for a handoff to reach this stage.
    pub when: Option<Stage>,
    at: Duration,
    every: Option<Duration>,
    until: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The shard that owns the lowest key of the prefix.
    Split(Prefix),
    Merge(Prefix),
    Backup,
    /// Without `lasts`, a killed node stays dead, and any other fault lasts as long as the load.
    Fault {
        fault: Fault,
        on: Nodes,
        lasts: Option<Duration>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill(Comeback),
    /// The node is told to leave, and after the notice is destroyed with its disk. The fault ends when a new one joins in its zone.
    Reclaim {
        notice: Duration,
    },
    Pause,
    /// The node is stopped for this share of every 100 ms, like a machine that is starved of CPU.
    Stutter {
        share: f64,
    },
    /// This percentage of the TCP segments between it and other nodes is lost, in each direction.
    Lossy {
        percent: u8,
    },
    /// With `one_way`, only what the node sends is lost.
    Cut {
        from: Other,
        one_way: bool,
    },
    Lag {
        entries: u32,
    },
    Slow {
        delay: Duration,
    },
    Clock {
        skew_ms: i64,
    },
}

/// What a killed node finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Comeback {
    Intact,
    Rebooted,
    Wiped,
    RolledBack { age: Duration },
    Corrupted,
}

/// The far side of a cut.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Other {
    Nodes(Nodes),
    Clients,
    Archive,
}

/// Nodes, by their part in the shard that owns the lowest key of a prefix.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Nodes {
    Any,
    All,
    /// Counted from 1.
    Zone(NonZeroU16),
    Leader(Prefix),
    Follower(Prefix),
    Followers(Prefix),
    Majority(Prefix),
    /// The leader of the receiving group of a handoff that touches the prefix.
    Receiver(Prefix),
}

impl Event {
    /// When it is due, if the load ends at `end`. The first time is given even if it is too late, to be reported.
    pub fn times(&self, end: Duration) -> impl Iterator<Item = Duration> {
        let in_time = move |time: &Duration| *time < end && self.until.is_none_or(|until| *time <= until);
        std::iter::successors(Some(self.at), move |time| Some(*time + self.every?).filter(in_time))
    }

    /// The zones that it names.
    pub(super) fn zones(&self) -> impl Iterator<Item = NonZeroU16> {
        let named = match self.action {
            Action::Fault { on, fault: Fault::Cut { from: Other::Nodes(from), .. }, .. } => vec![on, from],
            Action::Fault { on, .. } => vec![on],
            _ => Vec::new(),
        };
        named.into_iter().filter_map(|nodes| if let Nodes::Zone(zone) = nodes { Some(zone) } else { None })
    }

    /// A handoff must touch this for the event to fire in it.
    pub fn prefix(&self) -> Prefix {
        match self.action {
            Action::Split(prefix) | Action::Merge(prefix) => prefix,
            Action::Backup => Prefix::ROOT,
            Action::Fault { on, .. } => on.prefix(),
        }
    }
}

impl Nodes {
    pub fn prefix(self) -> Prefix {
        match self {
            Nodes::Any | Nodes::All | Nodes::Zone(_) => Prefix::ROOT,
            Nodes::Leader(prefix)
            | Nodes::Follower(prefix)
            | Nodes::Followers(prefix)
            | Nodes::Majority(prefix)
            | Nodes::Receiver(prefix) => prefix,
        }
    }
}

impl FromStr for Nodes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':') {
            None if text == "any" => Ok(Nodes::Any),
            None if text == "all" => Ok(Nodes::All),
            Some(("zone", number)) => number.parse().map(Nodes::Zone).map_err(|_| "zones are counted from 1".into()),
            Some(("leader", bits)) => prefix(bits).map(Nodes::Leader),
            Some(("follower", bits)) => prefix(bits).map(Nodes::Follower),
            Some(("followers", bits)) => prefix(bits).map(Nodes::Followers),
            Some(("majority", bits)) => prefix(bits).map(Nodes::Majority),
            Some(("receiver", bits)) => prefix(bits).map(Nodes::Receiver),
            _ => Err(format!(
                "nodes are named any, all, zone:N, leader:BITS, follower:BITS, followers:BITS, majority:BITS or \
                 receiver:BITS, not {text:?}"
            )),
        }
    }
}

fn prefix(bits: &str) -> Result<Prefix, String> {
    bits.parse::<Prefix>().map_err(|invalid| invalid.to_string())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    at: Seconds,
    #[serde(rename = "do")]
    verb: String,
    on: String,
    when: Option<When>,
    every: Option<Seconds>,
    until: Option<Seconds>,
    // Each verb takes those of the rest that it uses. Any that is left over is an error.
    #[serde(rename = "for")]
    lasts: Option<Seconds>,
    one_way: Option<bool>,
    from: Option<String>,
    age: Option<Seconds>,
    notice: Option<Seconds>,
    entries: Option<u32>,
    delay_ms: Option<f64>,
    skew: Option<f64>,
    share: Option<Share>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
enum When {
    Copying,
    Sealed,
    Activated,
}

impl Written {
    fn take_action(&mut self) -> Result<Action, String> {
        let needs = |field: &str| format!("`{}` needs `{field}`", self.verb);
        let shard = || match self.on.split_once(':') {
            Some(("shard", bits)) => prefix(bits),
            _ => Err(format!("`{}` is done on shard:BITS, not on {:?}", self.verb, self.on)),
        };
        let fault = match self.verb.as_str() {
            "split" => return shard().map(Action::Split),
            "merge" => return shard().map(Action::Merge),
            "backup" => return require(self.on == "all", "`backup` is done on all").map(|()| Action::Backup),
            "kill" => Fault::Kill(Comeback::Intact),
            "reboot" => Fault::Kill(Comeback::Rebooted),
            "wipe" => Fault::Kill(Comeback::Wiped),
            "rollback" => Fault::Kill(Comeback::RolledBack { age: self.age.take().ok_or(needs("age"))?.0 }),
            "corrupt" => Fault::Kill(Comeback::Corrupted),
            "reclaim" => Fault::Reclaim { notice: self.notice.take().ok_or(needs("notice"))?.0 },
            "pause" => Fault::Pause,
            "stutter" => {
                let Share(share) = self.share.take().ok_or(needs("share"))?;
                require(share < 1.0, "a `share` of 1 would never let the node run; use `pause`")?;
                Fault::Stutter { share }
            }
            "lossy" => {
                let Share(share) = self.share.take().ok_or(needs("share"))?;
                require((0.01..=0.99).contains(&share), "the `share` of packets lost is from 0.01 to 0.99")?;
                Fault::Lossy { percent: (share * 100.0).round() as u8 }
            }
            "isolate" => Fault::Cut { from: Other::Nodes(Nodes::All), one_way: self.one_way.take() == Some(true) },
            "cut" => {
                let from = self.from.take().ok_or(needs("from"))?;
                let from = match from.as_str() {
                    "clients" => Other::Clients,
                    "archive" => Other::Archive,
                    nodes => Other::Nodes(nodes.parse()?),
                };
                Fault::Cut { from, one_way: self.one_way.take() == Some(true) }
            }
            "lag" => Fault::Lag { entries: self.entries.take().ok_or(needs("entries"))? },
            "slow" => {
                let delay = Seconds::try_from(self.delay_ms.take().ok_or(needs("delay_ms"))? / 1e3);
                Fault::Slow { delay: delay.map_err(|_| "`delay_ms` must be 0 or more")?.0 }
            }
            "clock" => {
                let skew = self.skew.take().ok_or(needs("skew"))?;
                require(skew.abs() <= 1e12, "`skew` is a number of seconds, of either sign")?;
                Fault::Clock { skew_ms: (skew * 1e3) as i64 }
            }
            other => {
                return Err(format!(
                    "`do` is split, merge, backup, kill, reboot, pause, stutter, lossy, isolate, cut, wipe, rollback, \
                     corrupt, reclaim, lag, slow or clock, not {other:?}"
                ));
            }
        };
        Ok(Action::Fault { fault, on: self.on.parse()?, lasts: self.lasts.take().map(|span| span.0) })
    }
}

impl TryFrom<Written> for Event {
    type Error = String;

    fn try_from(mut written: Written) -> Result<Self, String> {
        let mut title = format!("{} {}", written.verb, written.on);
        title.extend(written.from.iter().map(|from| format!(" from {from}")));
        title.extend(written.when.map(|when| format!(" when {when:?}").to_lowercase()));

        let action = written.take_action()?;
        for (field, unused) in [
            ("for", written.lasts.is_some()),
            ("one_way", written.one_way.is_some()),
            ("from", written.from.is_some()),
            ("age", written.age.is_some()),
            ("notice", written.notice.is_some()),
            ("entries", written.entries.is_some()),
            ("delay_ms", written.delay_ms.is_some()),
            ("skew", written.skew.is_some()),
            ("share", written.share.is_some()),
        ] {
            require(!unused, &format!("`{field}` means nothing to `{}`", written.verb))?;
        }

        let (at, every, until) = (written.at.0, written.every.map(|span| span.0), written.until.map(|time| time.0));
        require(every.is_none_or(|every| every.as_millis() >= 10), "`every` must be at least 0.01")?;
        require(until.is_none() || every.is_some(), "`until` needs `every`")?;
        require(until.is_none_or(|until| until >= at), "`until` must not be before `at`")?;
        let when = written.when.map(|when| match when {
            When::Copying => Stage::Copying,
            When::Sealed => Stage::Sealed,
            When::Activated => Stage::Activated,
        });
        Ok(Event { title, action, when, at, every, until })
    }
}
