//! A scenario: who sends what, how fast, and what goes wrong meanwhile. `docs/reference/scenarios.md` describes the format.
//!
//! A [`Scenario`] that exists makes sense: every rule of the format is checked while it is read.

mod event;
mod flow;
mod store;
mod values;

use std::{num::NonZeroU16, time::Duration};

use ledger::Amount;
use serde::{Deserialize, Serialize};
use wire::Policy;

pub use event::{Action, Comeback, Event, Fault, Nodes, Other};
pub use flow::{Flow, FlowCap, Payments, Pick, Pool, Sequel, Work};
pub use store::StoreConditions;
pub use values::{Seconds, Share, Span};

/// A scenario file as it was given, with what the command line changes. Every process of a drill reads the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub text: String,
    pub scale: f64,
    pub seed: Option<u64>,
    /// The load goes over HTTP instead of the binary protocol.
    pub http: bool,
    /// Those callers go to the leaders, and pass over a silent node, as the packages do.
    #[serde(default)]
    pub routed: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Format(#[from] toml::de::Error),
    #[error("{0}")]
    Senseless(String),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub duration: Seconds,
    pub cluster: Cluster,
    // With a scheduler a drill shows how many machines the ledger can do without: two days took 34% to 50% of the
    // peak's, by how they are counted. It is off because most scenarios are about faults on a fixed set of nodes. Give
    // it in a scenario of whole days. See journal/decisions/night.md.
    pub scheduler: Option<Scheduler>,
    pub store: Option<StoreConditions>,
    pub accounts: Accounts,
    pub clients: Clients,
    #[serde(default)]
    pub feed: Feed,
    #[serde(default)]
    pub expect: Expect,
    #[serde(default, rename = "flow")]
    pub flows: Vec<Flow>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub nodes: u16,
    pub replicas: u8,
    pub shards: u32,
    pub autoscale: bool,
    pub split_above: Option<u32>,
    pub merge_below: Option<u32>,
    pub merge_after: Option<Seconds>,
    #[serde(default)]
    pub min_nodes: u32,
    pub retry_window: Option<Seconds>,
    /// The nodes are dealt out to this many zones in turn.
    pub zones: Option<NonZeroU16>,
    #[serde(default)]
    zone_round_trip_ms: f64,
}

/// With one, nodes are stopped and started as the ledger advises.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scheduler {
    /// From asking for a machine to the start of its node.
    pub start_time: Seconds,
    /// As many machines stay on as the ledger has wanted in this time.
    pub linger: Seconds,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Accounts {
    pub riders: u32,
    pub merchants: u32,
    pub rider_balance: Span<u64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clients {
    pub count: u32,
    /// Those that learn routes only from redirects and failures.
    #[serde(default)]
    pub stale: Share,
    #[serde(default)]
    pub resend: Share,
    #[serde(default)]
    pub resend_after: Span<Seconds>,
    #[serde(default)]
    pub connect: Connect,
    /// Over HTTP, the transfers that came while a client's connections were busy go as one batch.
    #[serde(default)]
    pub gather: bool,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Feed {
    /// They share the change feed by prefix.
    pub consumers: u32,
}

/// Which connections a client has when the load starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Connect {
    /// All that it may need.
    #[default]
    Ahead,
    /// One, to one node.
    OnDemand,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Expect {
    pub splits: usize,
    pub merges: usize,
    /// Exactly so many nodes must call themselves slow, and each must give up its leads.
    pub slow_nodes: Option<usize>,
    // This and `failover` make a drill catch stalls of over a second, where it otherwise allows two. They are off
    // because each fails a drill that lacks its fault, and a flood or a crowded machine would break them too. Turn them
    // on in a scenario of that fault, on a machine with CPU to spare. They have no gain to measure. See
    // journal/bugs/38-blind-spots-of-the-checks.md.
    /// Some shard must be out, and meanwhile each call that needs only the others must be answered within a second.
    pub isolation: bool,
    /// Some leader must fail, and no payment of its shards may then wait over a second.
    pub failover: bool,
    /// From when more is offered than the cluster can carry, and by when it must have caught up.
    pub overload: Option<[Seconds; 2]>,
}

impl Source {
    pub fn read(&self) -> Result<Scenario, ScenarioError> {
        let mut scenario: Scenario = toml::from_str(&self.text)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.check().map_err(ScenarioError::Senseless)?;
        scenario.scale(self.scale).map_err(ScenarioError::Senseless)?;
        Ok(scenario)
    }
}

impl Scenario {
    pub fn policy(&self) -> Policy {
        let Cluster { autoscale, split_above, merge_below, merge_after, min_nodes, .. } = self.cluster;
        Policy {
            autoscale,
            split_above,
            merge_below,
            merge_after: merge_after.map_or(self.end() / 10, |span| span.0),
            min_nodes,
            ..Policy::default()
        }
    }

    /// How long a shard remembers a key: what the scenario says, or else the nodes' default.
    pub fn retry_window(&self) -> Duration {
        self.cluster.retry_window.map_or(wire::DEFAULT_RETRY_WINDOW, |window| window.0)
    }

    /// How long a packet takes from one zone to another.
    pub fn zone_delay(&self) -> Duration {
        Duration::from_secs_f64(self.cluster.zone_round_trip_ms / 2e3)
    }

    /// Faults put the store on the path of payments, so a folder's speed would flatter them.
    pub fn has_slow_store(&self) -> bool {
        self.store.is_some() || self.events.iter().any(|event| matches!(event.action, Action::Fault { .. }))
    }

    /// When the load stops.
    pub fn end(&self) -> Duration {
        self.duration.0
    }

    /// The rules that span more than one value.
    fn check(&self) -> Result<(), String> {
        let Scenario { cluster, accounts, clients, .. } = self;
        require(!self.end().is_zero(), "`duration` must be more than 0")?;
        require(cluster.replicas >= 1, "`replicas` must be at least 1")?;
        require(cluster.nodes >= cluster.replicas.into(), "`nodes` must be at least `replicas`")?;
        require(cluster.shards.is_power_of_two(), "`shards` must be a power of two: 1, 2, 4, 8...")?;
        require(cluster.split_above != Some(0), "`split_above` must be more than 0")?;
        require(
            cluster.split_above.zip(cluster.merge_below).is_none_or(|(split, merge)| merge <= split),
            "`merge_below` must not exceed `split_above`, or every merge would be split again",
        )?;
        let (zones, round_trip) = (cluster.zones.map_or(0, u16::from), cluster.zone_round_trip_ms);
        require(zones <= cluster.nodes, "`nodes` must be at least `zones`")?;
        require((0.0..=1e3).contains(&round_trip), "`zone_round_trip_ms` is from 0 to 1000")?;
        require(zones > 0 || round_trip == 0.0, "`zone_round_trip_ms` needs `zones`")?;
        let mut named_zones = self.events.iter().flat_map(Event::zones);
        require(named_zones.all(|zone| zone.get() <= zones), "an event names a zone beyond the cluster's `zones`")?;
        self.store.iter().try_for_each(StoreConditions::check)?;
        let consumers = self.feed.consumers;
        require(
            consumers.count_ones() <= 1 && consumers <= 1024,
            "`consumers` must be 0, or a power of two up to 1024",
        )?;
        require(clients.count >= 1, "`count` of `[clients]` must be at least 1")?;
        require(
            accounts.riders.checked_add(accounts.merchants).is_some_and(|sum| sum < u32::MAX),
            "`riders` and `merchants` must together be fewer than 4 billion",
        )?;
        require(
            accounts.rider_balance.high.saturating_mul(accounts.riders.into()) <= Amount::MAX.get(),
            "`rider_balance` times `riders` must be below 2^53, the largest supply",
        )
    }

    /// A pick's `count` is not scaled: 64 contended accounts are the point at any size.
    fn scale(&mut self, factor: f64) -> Result<(), String> {
        require(factor.is_finite() && factor > 0.0, "the scale must be a number above 0, such as 0.1")?;
        // Some never becomes none, and several stay several: a payer needs a payee, and a resend another client.
        let scale = |count: &mut u32| *count = ((f64::from(*count) * factor).round() as u32).max(2.min(*count));
        scale(&mut self.accounts.riders);
        scale(&mut self.accounts.merchants);
        scale(&mut self.clients.count);
        self.cluster.split_above.iter_mut().chain(&mut self.cluster.merge_below).for_each(scale);
        for flow in &mut self.flows {
            flow.rate.iter_mut().for_each(|(_, rate)| *rate *= factor);
        }
        for event in &mut self.events {
            if let Action::Fault { fault: Fault::Lag { entries }, .. } = &mut event.action {
                scale(entries);
            }
        }
        self.check()
    }
}

fn require(holds: bool, rule: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(rule.into()) }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const BASE: &str = r#"
        name = "test"
        seed = 1
        duration = 100
        cluster = { nodes = 3, replicas = 3, shards = 2, autoscale = true, split_above = 1_000 }
        accounts = { riders = 10_000, merchants = 1_000, rider_balance = [0, 50] }
        clients = { count = 100, stale = 1.0, resend = 0.1, resend_after = [1, 2.5] }
    "#;

    fn read(text: String, scale: f64) -> Result<Scenario, String> {
        Source { text, scale, seed: None, http: false, routed: false }.read().map_err(|error| error.to_string())
    }

    /// A small scenario, with these flows and events.
    pub(crate) fn scenario(more: &str) -> Scenario {
        read(format!("{BASE}\n{more}"), 1.0).unwrap()
    }

    #[test]
    fn every_shipped_scenario_reads() {
        let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
        let paths = folder.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref()));
        let read_all: Vec<_> = paths.map(|path| read(std::fs::read_to_string(path).unwrap(), 0.01).unwrap()).collect();
        assert!(read_all.len() >= 6);
    }

    #[test]
    fn a_scenario_has_the_slow_store_if_it_has_a_fault_or_asks_for_one() {
        let rush = include_str!("../../../../scenarios/production-rush.toml");
        assert!(!read(rush.into(), 0.01).unwrap().has_slow_store());
        assert!(!scenario(r#"event = [{ at = 1, do = "split", on = "shard:0" }]"#).has_slow_store());
        assert!(scenario(r#"event = [{ at = 1, do = "kill", on = "any" }]"#).has_slow_store());
        assert!(scenario("[store]").has_slow_store());
    }

    #[test]
    fn scale_multiplies_rates_thresholds_accounts_clients_and_entries() {
        let more = r#"
            flow = [{ name = "f", op = "read", rate = [[0, 500]], from = { pool = "riders", count = 64 } }]
            event = [{ at = 1, do = "lag", on = "follower:0", entries = 50_000, for = 1 }]
        "#;
        let scaled = read(format!("{BASE}{more}"), 0.1).unwrap();
        assert_eq!((scaled.accounts.riders, scaled.accounts.merchants, scaled.clients.count), (1_000, 100, 10));
        assert_eq!((scaled.policy().split_above, scaled.policy().merge_after.as_secs()), (Some(100), 10));
        assert_eq!((scaled.flows[0].rate[0].1, scaled.flows[0].from.count), (50.0, Some(64)));
        assert!(matches!(scaled.events[0].action, Action::Fault { fault: Fault::Lag { entries: 5_000 }, .. }));
    }

    #[test]
    fn senseless_values_are_refused_by_name() {
        let event = |fields: &str| format!("{BASE}event = [{{ at = 1, {fields} }}]");
        let flow = |fields: &str| format!(r#"{BASE}flow = [{{ name = "f", from = {{ pool = "riders" }}, {fields} }}]"#);
        for (text, complaint) in [
            (format!("{BASE}store = {{ median_ms = 200 }}"), "`p99_ms` must not be below"),
            (format!("{BASE}colour = 1"), "unknown field `colour`"),
            (BASE.replace("shards = 2", "shards = 3"), "power of two"),
            (BASE.replace("nodes = 3", "nodes = 2"), "`nodes` must be at least"),
            (BASE.replace("stale = 1.0", "stale = 1.5"), "from 0 to 1"),
            (BASE.replace("[0, 50]", "[50, 0]"), "lower bound first"),
            (BASE.replace("duration = 100", "duration = -1"), "seconds"),
            (flow(r#"op = "read", rate = [[5, 1], [2, 1]]"#), "in order of time"),
            (flow(r#"op = "read", rate = [[0, 1]], amount = [1, 2]"#), "a read has no"),
            (flow(r#"op = "transfer", rate = [[0, 1]], amount = [1, 2]"#), "needs `to`"),
            (flow(r#"op = "refund", rate = [[0, 1]]"#), "needs `after`"),
            (flow(r#"op = "hold", rate = [[0, 1]], after = [0, 1]"#), "needs `expires_in`"),
            (flow(r#"op = "transfer", rate = [[0, 1]], fees = 8"#), "at most 7"),
            (flow(r#"op = "freeze", rate = [[0, 1]], reference = true"#), "nor has a freeze"),
            (BASE.replace("shards = 2", "shards = 2, zones = 4"), "at least `zones`"),
            (BASE.replace("shards = 2", "shards = 2, zone_round_trip_ms = 2"), "needs `zones`"),
            (event(r#"do = "kill", on = "zone:1""#), "beyond the cluster's `zones`"),
            (event(r#"do = "kill", on = "zone:0""#), "counted from 1"),
            (event(r#"do = "kill", on = "shard:0""#), "nodes are named"),
            (event(r#"do = "split", on = "leader:0""#), "shard:BITS"),
            (event(r#"do = "kill", on = "leader:2""#), "string of up to 64 bits"),
            (event(r#"do = "kill", on = "any", skew = 3"#), "`skew` means nothing"),
            (event(r#"do = "slow", on = "any", for = 1"#), "needs `delay_ms`"),
            (flow(r#"op = "read", rate = [[0, 1]], age = [1, 2]"#), "a read has no"),
            (event(r#"do = "stutter", on = "any""#), "needs `share`"),
            (event(r#"do = "stutter", on = "any", share = 1"#), "use `pause`"),
            (event(r#"do = "pause", on = "any", share = 0.5"#), "`share` means nothing"),
            (event(r#"do = "kill", on = "any", until = 9"#), "`until` needs `every`"),
            (event(r#"do = "kill", on = "any", when = "later""#), "unknown variant `later`"),
        ] {
            let error = read(text, 1.0).unwrap_err();
            assert!(error.contains(complaint), "wanted {complaint:?} in {error}");
        }
    }

    #[test]
    fn an_event_repeats_until_its_limit_or_the_end() {
        let times = |fields: &str| -> Vec<u64> {
            let scenario = scenario(&format!(r#"event = [{{ at = 20, do = "kill", on = "any", {fields} }}]"#));
            scenario.events[0].times(scenario.end()).map(|time| time.as_secs()).collect()
        };
        assert_eq!(times("for = 1"), [20]);
        assert_eq!(times("every = 40"), [20, 60]);
        assert_eq!(times("every = 10, until = 40"), [20, 30, 40]);
    }
}
