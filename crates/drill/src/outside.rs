//! Faults that somebody else caused on a running cluster, as they state them in a file.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use check::Time;
use serde::Deserialize;
use wire::Addr;

use crate::watch::{Ailment, Entry, Fact, Loss};

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outside {
    #[serde(default, rename = "fault")]
    faults: Vec<Stated>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stated {
    #[serde(rename = "do")]
    verb: Verb,
    /// Names or addresses.
    nodes: Vec<String>,
    /// The far side of a cut. With none, all the other nodes.
    from: Option<Vec<String>>,
    /// Seconds since 1970.
    at: f64,
    /// When the node was started again or the fault was lifted. With none, never.
    until: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Verb {
    Kill,
    Reboot,
    Wipe,
    Pause,
    Cut,
    CutClients,
}

impl Outside {
    pub fn read(text: &str) -> Result<Outside> {
        let outside: Outside = toml::from_str(text)?;
        for Stated { verb, from, at, until, .. } in &outside.faults {
            ensure!(from.is_none() || *verb == Verb::Cut, "only a cut has `from`");
            ensure!((1e9..1e10).contains(at), "`at` is in seconds since 1970, as `date +%s.%N` prints them");
            ensure!(until.is_none_or(|until| (*at..1e10).contains(&until)), "`until` must be a time after `at`");
        }
        Ok(outside)
    }

    /// `log` tells the nodes' names. A fault is dated early by the error of the clocks.
    pub(crate) fn entries(&self, start: SystemTime, log: &[Entry], clock_error: Duration) -> Result<Vec<Entry>> {
        let named = |entry: &'_ Entry| match &entry.fact {
            Fact::Status(status) => Some((entry.node.clone(), status.name.clone())),
            _ => None,
        };
        let names: std::collections::BTreeMap<_, _> = log.iter().filter_map(named).collect();
        let find = |wanted: &String| {
            let found = names.iter().find(|(addr, name)| addr.as_str() == wanted || ***name == **wanted);
            found.map(|(addr, _)| addr.clone()).with_context(|| format!("the run had no node called {wanted}"))
        };
        let time = |seconds| {
            (SystemTime::UNIX_EPOCH + Duration::from_secs_f64(seconds)).duration_since(start).unwrap_or_default()
        };

        let mut entries = Vec::new();
        for fault in &self.faults {
            let nodes: Vec<Addr> = fault.nodes.iter().map(find).collect::<Result<_>>()?;
            let ailment = match (fault.verb, &fault.from) {
                (Verb::Kill, _) => Ailment::Down(Loss::Nothing),
                (Verb::Reboot, _) => Ailment::Down(Loss::Witness),
                (Verb::Wipe, _) => Ailment::Down(Loss::Disk),
                (Verb::Pause, _) => Ailment::Paused,
                (Verb::Cut, Some(far)) => Ailment::Mute(far.iter().map(find).collect::<Result<_>>()?),
                (Verb::Cut, None) => Ailment::Mute(names.keys().filter(|it| !nodes.contains(it)).cloned().collect()),
                (Verb::CutClients, _) => Ailment::Unreachable { one_way: false },
            };
            for node in nodes {
                let at = Time::from(time(fault.at).saturating_sub(clock_error));
                entries.push(Entry { at, node: node.clone(), fact: Fact::Ails(ailment.clone()) });
                entries.extend(fault.until.map(|until| Entry {
                    at: time(until).into(),
                    node,
                    fact: Fact::Heals(ailment.clone()),
                }));
            }
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::watch::{
        outages,
        sample::{addr, picture, status},
    };

    #[test]
    fn stated_faults_excuse_what_the_drills_own_would() {
        let outside = Outside::read(
            r#"fault = [
                { do = "cut", nodes = ["n1", "n4"], at = 2000000010, until = 2000000030 },
                { do = "wipe", nodes = ["n2:1"], at = 2000000020 },
            ]"#,
        );
        let mut log = Vec::from_iter((1..=6).map(|it| Entry { at: Time(0), node: addr(it), fact: status(it, it) }));
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(2_000_000_000);
        log.extend(outside.unwrap().entries(start, &log, Duration::ZERO).unwrap());
        log.sort_by_key(|entry| entry.at);
        let lost: Vec<_> = outages(&mut picture(), &log).iter().map(|it| (it.from, it.until)).collect();
        assert_eq!(lost, [(Time(20_000_000), Time(30_000_000))]);
    }
}
