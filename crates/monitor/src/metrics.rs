//! One node's status, as Prometheus metrics. Each node speaks only of itself, and of a shard only if it leads it, so
//! sums over a cluster count nothing twice. `docs/guides/alerts.yml` has alerts on them.

use std::fmt;

use placement::fleet::{growth, wanted};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text},
    metrics::{MetricType, TypedMetric, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use strum::VariantArray;
use wire::{Condition, Histogram, HttpStatus, Intent, NodeRecord, NodeStatus, ReplicaStatus, Role, Stage, Unavailable};

use crate::{
    Waiting,
    log_marks::{LogMarkOutcome, LogMarks, log_marks},
};

pub const METRICS_MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Whether this is the one node whose metrics list the others: that which leads the lowest keys.
pub fn lists_nodes(node: &NodeStatus) -> bool {
    node.replicas.iter().any(|it| it.role == Role::Leader && it.anchor == types::Key(0))
}

/// `nodes` and `shipped` must be empty unless it [`lists_nodes`].
pub fn metrics(
    node: NodeStatus,
    waiting: Waiting,
    nodes: Vec<NodeRecord>,
    shipped: Option<wire::Shipped>,
    feed_refusals: u64,
) -> String {
    let (mut registry, mut page) = (Registry::with_prefix("pennyrail"), String::new());
    let help = "Requests for the change feed that were beyond their token's share of the node";
    registry.register("feed_refusals", help, ConstCounter::new(feed_refusals));
    if let Some(shipped) = shipped {
        let help = "Since the shipped log's newest whole cut, or since this node began to expect one";
        registry.register("cut_age_seconds", help, ConstGauge::new(shipped.exposure().as_secs_f64()));
    }
    registry.register_collector(Box::new(Metrics(node, nodes, waiting)));
    text::encode(&mut page, &registry).expect("metrics could not be encoded");
    page
}

#[derive(Debug)]
struct Metrics(NodeStatus, Vec<NodeRecord>, Waiting);

impl Collector for Metrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        self.work(&mut page)?;
        Metrics::log_marks(&mut page)?;
        self.node(&mut page)?;
        self.addresses(&mut page)?;
        self.http(&mut page)?;
        self.shards(&mut page)
    }
}

impl Metrics {
    fn work(&self, page: &mut Page) -> fmt::Result {
        let counters = &self.0.counters;
        let outcomes =
            [("committed", counters.committed), ("rejected", counters.rejected), ("replayed", counters.replayed)];
        page.counters("transfers", "Transfers that this node's leaders answered.", "outcome", outcomes)?;
        page.histogram(
            "transfer_wait_seconds",
            "From a transfer's arrival at its leader to its answer.",
            &counters.latency,
        )?;
        let refused = |reason: &Unavailable| (reason.into(), counters.refusals.get(reason).copied().unwrap_or(0));
        let refusals = Unavailable::VARIANTS.iter().map(refused);
        page.counters("refusals", "Times that a client was told to try again.", "reason", refusals)?;
        let ends = [("split", counters.splits), ("merged", counters.merges), ("aborted", counters.aborts)];
        page.counters("handoffs", "Handoffs that this node's leaders saw to their end.", "outcome", ends)?;
        page.histogram("handoff_gap_seconds", "How long nobody served the moving keys.", &counters.gaps)?;
        page.one(
            "elections_won",
            "Times that a replica here began to lead.",
            ConstCounter::new(counters.elections_won),
        )?;
        page.one("roster_changes", "Steps of repairs and moves.", ConstCounter::new(counters.roster_changes))
    }

    fn log_marks(page: &mut Page) -> fmt::Result {
        let LogMarks { counts, latency } = log_marks().clone();
        let outcomes = LogMarkOutcome::VARIANTS.iter().map(<&str>::from).zip(counts);
        page.counters("log_marks", "Times that the archive was asked to stand in for a replica.", "outcome", outcomes)?;
        page.histogram("log_mark_seconds", "How long the archive took for each.", &latency)
    }

    fn node(&self, page: &mut Page) -> fmt::Result {
        let (node, backlogs) = (&self.0, &self.2.backlogs);
        let is_full = node.condition == Condition::OutOfMemory || backlogs.unfit.is_out_of_memory;
        let (lease, space) = (node.facts.lease.clone().unwrap_or_default(), node.facts.disk_space);
        let count = |is_such: fn(&&ReplicaStatus) -> bool| node.replicas.iter().filter(is_such).count() as f64;
        let served = self.led().filter(|leader| self.serves(leader)).filter_map(|leader| leader.marker);
        let served = served.fold(0.0, |share, marker| share + 0.5f64.powi(marker.prefix.depth().into()));
        [
            ("busy_ratio", "The share of its time that its busiest thread works.", node.busy.into()),
            (
                "nodes_wanted",
                "The nodes that the load it leads calls for. Sum it over the cluster.",
                wanted(node, 1.0).into(),
            ),
            ("nodes_wanted_soon", "The same, in a minute.", wanted(node, growth([node])).into()),
            ("known_nodes", "Nodes that it has heard of.", node.known_nodes.into()),
            ("replicas", "Replicas that it holds.", count(|_| true)),
            ("unvouched_replicas", "Replicas whose disk nothing vouches for yet.", count(|replica| !replica.vouched)),
            ("served_keys_ratio", "The share of all keys that it serves. A cluster's sum should be 1.", served),
            (
                "shards_awaiting_archive",
                "Shards that it leads, and that serve nothing until the archive answers.",
                self.led().filter(|leader| !leader.vouched && !leader.outdated).count() as f64,
            ),
            (
                "archive_up",
                "1 if it has used the archive, and has not failed since.",
                u8::from(node.archive.works()).into(),
            ),
            ("paused_shards", "Shards that it leads, and that have paused accounts.", self.2.paused.len() as f64),
            (
                "held_back_shards",
                "Shards that it leads, and that hold back a restore's lost keys.",
                backlogs.held_back.len() as f64,
            ),
            ("overdue_holds", "Holds on its shards that are overdue by over 5 seconds.", backlogs.overdue_holds as f64),
            ("out_of_memory", "1 if it has no memory for more accounts.", u8::from(is_full).into()),
            ("unreached_shards", "Shards to which its calls have lately timed out.", node.facts.unreached.len() as f64),
            ("lease_left_seconds", "Until it stops serving, unless it renews its lease.", lease.left.as_secs_f64()),
            ("lease_seconds", "The whole length of that lease on the fence.", lease.length.as_secs_f64()),
            ("disk_free_bytes", "The room on the disk of its data folder.", space.free_bytes as f64),
            ("disk_wanted_bytes", "The room that its own work could soon take.", space.wanted_bytes as f64),
            (
                "archive_lost_files",
                "Files that it has found missing, damaged or unreadable.",
                node.lost_files.len() as f64,
            ),
            ("archive_budget_records", "The unarchived records at which a shard stops.", node.archive_budget as f64),
        ]
        .into_iter()
        .try_for_each(|(name, help, value): (_, _, f64)| page.one(name, help, ConstGauge::new(value)))
    }

    /// A node that is gone cannot say that it was drained first, so an alert must learn that from another.
    fn addresses(&self, page: &mut Page) -> fmt::Result {
        let series = |addr: &wire::Addr| (addr.to_string(), ConstGauge::new(1_i64));
        page.many("node_address", "Its advertised address.", "address", [series(&self.0.addr)])?;
        let expected = self.1.iter().filter(|record| record.intent == Intent::Serve).map(|it| series(&it.addr));
        page.many("expected_node", "Each node that is not drained, released or removed.", "address", expected)
    }

    fn http(&self, page: &mut Page) -> fmt::Result {
        let http = &self.0.http;
        let responses = HttpStatus::CLASSES.into_iter().zip(http.responses);
        page.counters("http_responses", "Responses of its HTTP server.", "class", responses)?;
        page.histogram("http_request_seconds", "From reading a request's head to its response.", &http.latency)?;
        [
            ("http_busy_ratio", "The share of its time that its busiest HTTP thread works.", http.busy.into()),
            ("http_threads", "Threads that serve HTTP.", http.threads.into()),
            ("http_connections", "Open HTTP connections.", http.connections.into()),
        ]
        .into_iter()
        .try_for_each(|(name, help, value): (_, _, f64)| page.one(name, help, ConstGauge::new(value)))
    }

    fn shards(&self, page: &mut Page) -> fmt::Result {
        let mut gauge = |name, help, of: &dyn Fn(&ReplicaStatus) -> f64| {
            let shards = self.led().filter_map(|leader| Some((format!("{:?}", leader.marker?.prefix), leader)));
            page.many(name, help, "shard", shards.map(|(shard, leader)| (shard, ConstGauge::new(of(leader)))))
        };
        gauge("shard_operations_per_second", "Transfers and reads.", &|leader| leader.ops.into())?;
        gauge("shard_accounts", "Accounts.", &|leader| leader.accounts as f64)?;
        gauge("shard_receipts", "Credits that it owes to other shards.", &|leader| leader.receipts as f64)?;
        gauge("shard_unarchived_records", "History that is not archived yet.", &|leader| leader.unarchived as f64)?;
        gauge("shard_missing_voters", "Voters that are silent, hung or far behind.", &|leader| {
            leader.missing.len() as f64
        })?;
        gauge("shard_handoff_age_seconds", "How long it has been giving keys away, or 0.", &|leader| {
            let is_its = |handoff| leader.handoff.is_some_and(|(own, _)| own == handoff);
            let report = self.0.counters.handoffs.iter().find(|report| is_its(report.handoff));
            report.map_or(0.0, |report| report.age.as_secs_f64())
        })
    }

    fn led(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.0.replicas.iter().filter(|replica| replica.role == Role::Leader)
    }

    fn serves(&self, leader: &ReplicaStatus) -> bool {
        self.0.serves(leader) && !self.0.facts.are_clocks_tied && !is_sealed_whole(leader)
    }
}

/// The giver of a split has the marker of the half that it keeps. That of a merge keeps its marker, and serves nothing.
fn is_sealed_whole(replica: &ReplicaStatus) -> bool {
    matches!(replica.handoff, Some((handoff, Stage::Sealed)) if !handoff.is_split())
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn one(&mut self, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn many<M: EncodeMetric + TypedMetric>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        metrics: impl IntoIterator<Item = (String, M)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, M::TYPE)?;
        metrics.into_iter().try_for_each(|(value, metric)| metric.encode(family.encode_family(&[(label, value)])?))
    }

    fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        counts: impl IntoIterator<Item = (&'static str, u64)>,
    ) -> fmt::Result {
        self.many(name, help, label, counts.into_iter().map(|(value, count)| (value.into(), ConstCounter::new(count))))
    }

    fn histogram(&mut self, name: &str, help: &str, times: &Histogram) -> fmt::Result {
        let bounds = Histogram::BOUNDS_MICROS.into_iter().map(|micros| micros as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(times.counts).collect();
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        metric.encode_histogram::<NoLabelSet>(times.sum_micros as f64 / 1e6, times.count(), &buckets, None)
    }
}
