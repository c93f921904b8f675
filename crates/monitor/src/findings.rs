//! What is wrong, and what to do about it. There is one finding of each kind at most, however large the cluster.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
};

use client::Contact;
use serde::Serialize;
use types::GroupId;
use utoipa::ToSchema;
use wire::{Addr, Intent, LeaseStatus, Member, NodeStatus, Spread, Stage};

use crate::{
    Node, NodeState, Shard, ShardState, Status, Survey, links, refusals, waiting,
    wording::{finding, list, nodes, shards},
    zones,
};

/// A seal should last milliseconds, and is promised to last two seconds at most.
const STUCK_SEALED_MS: f64 = 2_000.0;
const STUCK_MS: f64 = 60_000.0;
/// A receipt is acknowledged in milliseconds, so a shard never has more than a few, plus a second's worth.
const USUAL_RECEIPTS: u64 = 1_000;
/// An HTTP thread that works for more of its time than this has a queue.
const MAX_HTTP_BUSY: f32 = 0.9;
/// Half of the 10 seconds by which a key may be dated ahead.
const MAX_CLOCK_ERROR_MS: u64 = 5_000;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Finding {
    pub severity: Severity,
    /// Stable: programs should go by this.
    #[schema(example = "node_dead")]
    pub code: &'static str,
    pub summary: String,
    pub advice: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Nothing has to be done.
    Ok,
    /// Payments go through, but less stands between them and an outage.
    Warning,
    /// Some payments do not go through.
    Critical,
}

pub(crate) fn findings(status: &Status, survey: &Survey) -> Vec<Finding> {
    if survey.statuses.is_empty() && survey.asked() > 0 {
        return [no_status(survey), withheld(status), other_versions(status, survey)].into_iter().flatten().collect();
    }
    let Some(spread) = zones::spread(survey) else {
        let summary = "The node that answered has not joined a cluster yet.";
        let advice = "Ask another. If this lasts, check that its --join names a node that is up, and that both have \
                      the same credentials and reach the same archive. Only if there has never been a cluster, found one with `pennyrail init`.";
        return Vec::from_iter(finding(Severity::Critical, "not_joined", summary, advice));
    };
    let with_moves = |it: Finding| Finding { advice: it.advice + &if_receivers_have_moved(status, survey), ..it };
    let unformed = restoring(survey, spread).or_else(|| forming(status, spread));
    // Until then the schedule waits, and does not even ask the archive for its newest backup.
    let could_back_up = unformed.is_none() && survey.replicas().any(|replica| survey.is_led(replica.group));
    let findings = [
        unformed,
        outdated(status),
        rebuilding(status),
        awaits_crew(status, survey),
        awaits_scribes(status),
        disks_lost(status).map(with_moves),
        no_majority(status, survey).map(with_moves),
        stranded(status).map(with_moves),
        lease(survey),
        unwritable_fence(survey),
        tied_clocks(survey),
        waiting::paused(survey),
        awaits_archive(status),
        leaderless(status, survey),
        other_versions(status, survey),
        left_behind(status),
        zones::out(status),
        dead(status, survey),
        out_of_reach(status, survey),
        withheld(status),
        cut_off(status, survey),
        parted(status, survey),
        links::cut(status, survey),
        short(status, survey, spread).or_else(|| short_receivers(survey)),
        shared_machines(status, survey),
        zones::crowded(status, survey),
        zones::unsafe_count(survey),
        stuck_handoffs(status),
        archive(status, survey),
        lost_files(survey),
        backup_overdue(survey).filter(|_| could_back_up),
        crate::shipped::overdue(survey.shipped).filter(|_| could_back_up),
        waiting::held_back(survey),
        receipts(status),
        clocks(status),
        slow(status),
        out_of_memory(status),
        disks_filling(survey),
        http_saturated(status),
        waiting::overdue_holds(survey),
        untried(survey),
        zones::too_few(status),
        upgrading(status),
        rehearsal(status),
        strained(status),
        draining(status),
        idle(status),
        emptied(status),
        off(status, survey),
    ];
    let mut findings: Vec<_> = findings.into_iter().flatten().collect();
    if findings.iter().all(|finding| finding.severity < Severity::Critical) {
        findings.extend(refusals::refused(&survey.refusal_rates));
    }
    findings.sort_by_key(|finding| Reverse(finding.severity));
    findings
}

fn restoring(survey: &Survey, spread: Spread) -> Option<Finding> {
    let loading = survey.replicas().filter(|it| it.leads_a_load());
    let count = Some(BTreeSet::from_iter(loading.map(|it| it.group)).len()).filter(|&count| count > 0)?;
    let advice = format!(
        "This ends by itself. If it lasts, check that {spread} have joined, that the nodes have the memory for the ledger, \
         and that they can read the backup: their logs say why not."
    );
    finding(
        Severity::Critical,
        "restoring",
        format!("Shards that are not loaded from the backup yet: {count}."),
        advice,
    )
}

fn forming(status: &Status, spread: Spread) -> Option<Finding> {
    shards(status, |shard| shard.state == ShardState::Forming)?;
    let summary = format!("The cluster does not serve until it has {} copies of its first shard.", spread.replicas);
    let advice = format!("Start nodes with --join until {spread}, by their --machine, have one.");
    finding(Severity::Critical, "too_few_nodes", summary, advice)
}

fn outdated(status: &Status) -> Option<Finding> {
    let outdated = shards(status, |shard| shard.state == ShardState::Outdated)?;
    let summary = format!(
        "The archive, or a replica, has later entries than {outdated}, which will not serve: the folders are old copies."
    );
    let advice = "If one of the shard's nodes is away, bring it back first: it may have the later entries. Otherwise \
                  stop every node, and keep every folder. If the latest folders still exist, put them back and start \
                  again. If not, see docs/guides/recover.md.";
    finding(Severity::Critical, "shard_outdated", summary, advice)
}

/// Whether too few voters could come back for it ever to have a majority.
fn has_lost_its_disks(shard: &Shard) -> bool {
    shard.state == ShardState::NoMajority && !shard.is_rebuilding && 2 * shard.wiped.len() >= shard.replicas.len()
}

fn disks_lost(status: &Status) -> Option<Finding> {
    let lost = shards(status, has_lost_its_disks)?;
    let wiped = names(status, has_lost_its_disks, |shard| shard.wiped.clone())?;
    let summary = format!("The folders on {wiped} are not those that held {lost}, and too few copies are left.");
    let advice = format!(
        "{} Never put back an old copy of one. {}",
        put_folders_back(&status.shards, has_lost_its_disks)?,
        if_destroyed(&status.shards, has_lost_its_disks)
    );
    finding(Severity::Critical, "disks_lost", summary, advice)
}

/// What to do about such shards if their missing disks are gone for good.
fn if_destroyed(shards: &[Shard], is_such: impl Fn(&Shard) -> bool) -> String {
    const SALVAGE: &str = "run `pennyrail salvage`, as docs/guides/salvage.md says.";
    let survivors =
        BTreeSet::from_iter(shards.iter().filter(|shard| is_such(shard)).flat_map(|shard| &shard.survivors));
    match Vec::from_iter(survivors.into_iter().map(String::as_str)).join(",") {
        nobody if nobody.is_empty() => format!("If they are destroyed, {SALVAGE}"),
        names => format!(
            "If they are destroyed, run `pennyrail rebuild --from {names}` with the nodes' secret as its token, and leave out any \
             node whose folder may be an old copy. That loses nothing. Only if a shard cannot be rebuilt, {SALVAGE}"
        ),
    }
}

fn rebuilding(status: &Status) -> Option<Finding> {
    let rebuilding = shards(status, |shard| shard.is_rebuilding)?;
    let summary = format!("No payments for {rebuilding} until its survivor has been copied to another node.");
    let advice = "This ends by itself. If it lasts, check that the archive answers, and that a node on another machine has room for \
                  a replica, in another zone if there are zones.";
    finding(Severity::Critical, "rebuilding", summary, advice)
}

fn awaits_crew(status: &Status, survey: &Survey) -> Option<Finding> {
    let waits = |shard: &Shard| !shard.awaited_crew.is_empty() && !lacks_scribes(shard);
    let (waiting, awaited) = (shards(status, waits)?, names(status, waits, |shard| shard.awaited_crew.clone())?);
    let summary = format!(
        "No payments for {waiting} without {awaited}, which served while another replica was out, and failed before that was taken back."
    );
    let waiters = survey.replicas().filter(|it| it.role == wire::Role::AwaitsCrew);
    let members = waiters.flat_map(|it| it.missing.iter().filter_map(|&voter| it.roster.member(voter)));
    let forgetful = members.filter(|it| survey.forgotten.contains(&it.replica)).map(|it| it.name.to_string());
    let advice = match list(BTreeSet::from_iter(forgetful).into_iter().collect()) {
        Some(nodes) => format!(
            "The folder of {nodes} is an old copy, which lacks the replica. Put the latest one back. If it is gone, and no other \
             folder or machine has been restored, run `pennyrail trust` with the nodes' secret as its token."
        ),
        None => format!(
            "Bring back {awaited}, with the same data folder. {} Before a salvage, try `pennyrail trust --lost`, which is enough if the survivor was only late.",
            if_destroyed(&status.shards, waits)
        ),
    };
    finding(Severity::Critical, "awaits_crew", summary, advice)
}

fn lacks_scribes(shard: &Shard) -> bool {
    !shard.awaited_crew.is_empty() && shard.missing_scribes.len() > 1
}

fn awaits_scribes(status: &Status) -> Option<Finding> {
    let (waiting, voters) =
        (shards(status, lacks_scribes)?, names(status, lacks_scribes, |it| it.awaited_crew.clone())?);
    let scribes = names(status, lacks_scribes, |shard| shard.missing_scribes.clone())?;
    let summary =
        format!("No payments for {waiting} without both the replica on {voters} and the scribes on {scribes}.");
    let advice = format!(
        "Bring back {voters}, or enough of {scribes} for each shard to have two scribes, with the same data folders. If the \
         replica's disk is gone for good, `pennyrail trust --lost` is enough."
    );
    finding(Severity::Critical, "awaits_scribes", summary, advice)
}

/// What to do about the nodes of such shards that run on other folders than before. None if there are none.
fn put_folders_back(shards: &[Shard], is_such: fn(&Shard) -> bool) -> Option<String> {
    let wiped = BTreeSet::from_iter(shards.iter().filter(|shard| is_such(shard)).flat_map(|shard| &shard.wiped));
    let names = list(wiped.iter().map(|name| name.to_string()).collect())?;
    let advice = format!("If the old folders of {names} are only unmounted or moved, put them back and restart.");
    // Going back to an old folder takes away the replicas that the new one has been given since.
    let needs_new_folders = |shard: &&Shard| {
        let on_new_folders = shard.replicas.iter().filter(|name| wiped.contains(name) && !shard.wiped.contains(name));
        2 * on_new_folders.count() > shard.replicas.len()
    };
    let at_risk = list(shards.iter().filter(needs_new_folders).map(|shard| format!("{}*", shard.prefix)).collect());
    let care = at_risk.map_or(String::new(), |at_risk| {
        format!(" Take one node at a time, and wait in between until no copy of {at_risk} is missing: most are in the new folders.")
    });
    Some(advice + &care)
}

fn no_majority(status: &Status, survey: &Survey) -> Option<Finding> {
    let is_lost = |shard: &Shard| {
        matches!(shard.state, ShardState::NoMajority | ShardState::Unknown)
            && !has_lost_its_disks(shard)
            && !shard.is_rebuilding
            && shard.awaited_crew.is_empty()
    };
    let lost = shards(status, is_lost)?;
    let needed = awaited(status, is_lost).unwrap_or("the nodes that do not answer".into());
    let folders = put_folders_back(&status.shards, is_lost).map_or(String::new(), |advice| advice + " ");
    let receivers = awaited_by_receivers(survey)
        .map_or(String::new(), |awaited| format!("The shard that a split is making needs {awaited} in the same way. "));
    let restarts = withholding_a_vote(survey).map_or(String::new(), |nodes| {
        format!(
            "On {nodes} `trust` passes over a replica that is being replaced, and whose vote is still needed. If no old copy \
             of the folder was put back there, restart that node, and look at status again. "
        )
    });
    let advice = format!(
        "Bring back {needed}, with the same data folder. {restarts}{receivers}{folders}Nothing is lost while those disks exist; never \
         put back an old copy of one. {}",
        if_destroyed(&status.shards, is_lost)
    );
    finding(Severity::Critical, "no_majority", format!("No majority, and so no payments, for {lost}."), advice)
}

/// The nodes that were told of a replica's demotion by one that has since been lost. Only a restart makes them forget it.
fn withholding_a_vote(survey: &Survey) -> Option<String> {
    let withholds = |node: &&NodeStatus| {
        node.replicas.iter().filter(|old| old.cannot_be_trusted() && !survey.is_led(old.group)).any(|old| {
            let latest = survey.replicas().filter(|it| it.group == old.group).max_by_key(|it| it.roster.version);
            latest.is_some_and(|it| it.roster.is_leaving(old.replica))
                && node.replicas.iter().any(|it| it.group == old.group && it.replica != old.replica)
        })
    };
    list(survey.up().filter(withholds).map(|node| node.name.to_string()).collect())
}

fn stranded(status: &Status) -> Option<Finding> {
    let is_stranded = |shard: &Shard| shard.state == ShardState::Stranded;
    let stranded = shards(status, is_stranded)?;
    let summary = format!(
        "After a reboot, a move or a restore, nothing vouches for the disks of {stranded}, which cannot serve."
    );
    let awaited = awaited(status, is_stranded).map(|awaited| format!("Bring back {awaited}."));
    let cures = Vec::from_iter(awaited.into_iter().chain(put_folders_back(&status.shards, is_stranded)));
    let first = match cures.join(" ") {
        cures if cures.is_empty() => "No other disk can vouch for them, so".into(),
        cures => format!("{cures} If that cannot be,"),
    };
    let broken = names(status, is_stranded, |shard| shard.broken_logs.clone()).map_or(String::new(), |broken| {
        format!(
            " That passes over {broken}, where the log ended in a broken record: a torn write, or damage to a confirmed \
             payment that only a missing disk still has. Only if those disks are gone for good, accept that risk with \
             `pennyrail trust --broken-logs`."
        )
    });
    let replaced = status
        .shards
        .iter()
        .filter(|shard| is_stranded(shard))
        .flat_map(|shard| shard.replacements.iter().map(|node| format!("shard {}* on {node}", shard.prefix)));
    let replaced = list(replaced.collect()).map_or(String::new(), |replaced| {
        format!(" For {replaced} `trust` takes only the replacement, and not the older replica beside it.")
    });
    let advice = format!(
        "{first} stop any node whose folder may be an old copy, and run `pennyrail trust` with the nodes' secret as its \
         token. It says which disks you must give up with `--lost`.{broken}{replaced}"
    );
    finding(Severity::Critical, "needs_trust", summary, advice)
}

fn awaits_archive(status: &Status) -> Option<Finding> {
    let waiting = shards(status, |shard| shard.state == ShardState::AwaitsArchive)?;
    let summary = format!(
        "No payments for {waiting} until the archive shows that the folders are not old copies. A shard needs that after a \
         power cut, and while one of its replicas is away."
    );
    let advice = "Bring the archive back, or the missing node. If that cannot be, and you are sure that no folder or \
                  machine has been restored from a copy, and that no node which a rebuild has done without is running, \
                  run `pennyrail trust --without-archive` with the nodes' secret as its token. It says which disks you must \
                  give up with `--lost`.";
    finding(Severity::Critical, "awaits_archive", summary, advice)
}

fn leaderless(status: &Status, survey: &Survey) -> Option<Finding> {
    let is_leaderless = |shard: &Shard| shard.state == ShardState::Leaderless;
    if let Some(stuck) = shards(status, |shard| is_leaderless(shard) && survey.long_unled.contains(&shard.group)) {
        let summary = format!("No leader for over a second, and so no payments, for {stuck}.");
        let advice =
            "Check that its nodes reach each other and have CPU to spare, and bring back any that does not answer.";
        return finding(Severity::Critical, "no_leader", summary, advice);
    }
    let leaderless = shards(status, is_leaderless)?;
    let advice = "An election takes under a second. If this lasts, check that the nodes can reach each other.";
    finding(Severity::Warning, "no_leader", format!("No leader just now for {leaderless}."), advice)
}

fn other_version(node: &Node, survey: &Survey) -> Option<u8> {
    survey.other_versions.get(&node.address.as_str().into()).copied()
}

fn other_versions(status: &Status, survey: &Survey) -> Option<Finding> {
    let others =
        status.nodes.iter().filter_map(|node| Some(format!("{} ({})", node.name, other_version(node, survey)?)));
    let summary = format!("The cluster speaks wire version {}, but not {}.", wire::VERSION, list(others.collect())?);
    let advice = "Nodes with different versions cannot talk. Run the same build on every machine.";
    finding(Severity::Warning, "version_mismatch", summary, advice)
}

/// A released node is named too, since a scheduler may start it at any time.
fn left_behind(status: &Status) -> Option<Finding> {
    let format = status.format?;
    let behind = nodes(status, |node| node.newest_format < format)?;
    let summary = format!("The cluster writes format {format}, which the version on {behind} does not support.");
    let advice = "Such a node stops as soon as it starts, and erases nothing. Install the new version, and start it.";
    finding(Severity::Warning, "release_too_old", summary, advice)
}

fn upgrading(status: &Status) -> Option<Finding> {
    let on = Vec::from_iter(status.nodes.iter().filter(|node| node.state != NodeState::Released));
    let format = status.format?;
    let newest = on.iter().map(|node| node.newest_format).max().filter(|&newest| newest > format)?;
    let behind = Vec::from_iter(on.iter().filter(|node| node.newest_format < newest).map(|node| node.name.clone()));
    let (ready, all) = (on.len() - behind.len(), on.len());
    let summary = format!("{ready} of {all} nodes support format {newest}. The cluster still writes format {format}.");
    let advice = match list(behind) {
        Some(behind) => format!("Install the new version on {behind}, one at a time. Any node can still go back."),
        None => "Run `pennyrail upgrade` to finish. Until then, any node can still go back.".into(),
    };
    finding(Severity::Ok, "upgrading", summary, advice)
}

fn dead(status: &Status, survey: &Survey) -> Option<Finding> {
    let dead = nodes(status, |node| node.state == NodeState::Dead && other_version(node, survey).is_none())?;
    let is_unasked = |node: &Node| {
        let contact = survey.contacts.get(&node.address.as_str().into());
        contact.filter(|it| node.state == NodeState::Dead && matches!(it, Contact::Unresolved | Contact::Untrusted))
    };
    let caveat = status
        .nodes
        .iter()
        .find_map(|node| Some(format!("{} may be running, since {}. ", node.name, is_unasked(node)?)));
    let advice = caveat.unwrap_or_default()
        + "Check the machine and the end of its log, and start it again. Any way of stopping a node is safe.";
    finding(Severity::Warning, "node_dead", format!("No answer from {dead}."), advice)
}

/// A sentence about the first of these nodes to which a new connection was tried, or nothing.
fn cause_of_silence(survey: &Survey, is_such: impl Fn(&Addr) -> bool) -> String {
    let first = survey.contacts.iter().find(|(addr, _)| is_such(addr));
    first.map_or(String::new(), |(addr, contact)| format!("As for {addr}, {contact}. "))
}

fn no_status(survey: &Survey) -> Option<Finding> {
    let summary = "A node has listed the others, but none gives its status here, so nothing is known of the shards.";
    let advice =
        cause_of_silence(survey, |_| true) + "Ask from a machine that reaches each node's --advertise address.";
    finding(Severity::Critical, "no_status", summary, advice)
}

fn out_of_reach(status: &Status, survey: &Survey) -> Option<Finding> {
    let running = nodes(status, |node| survey.out_of_reach.contains(&node.address.as_str().into()))?;
    let summary = format!("Running, but giving no answer here within a second at the advertised address: {running}.");
    let advice = cause_of_silence(survey, |addr| survey.out_of_reach.contains(addr))
        + "Check --advertise, and this machine's name servers and firewall. Callers here need every node's address.";
    finding(Severity::Warning, "node_out_of_reach", summary, advice)
}

fn withheld(status: &Status) -> Option<Finding> {
    let running = nodes(status, |node| node.state == NodeState::Withheld)?;
    let advice = "Such a node is running, but has not heard from a majority of any shard, and cannot tell which tokens are valid. \
                  To see it meanwhile, run this with the nodes' secret as the token.";
    finding(Severity::Warning, "status_withheld", format!("No status for this token from {running}."), advice)
}

fn cut_off(status: &Status, survey: &Survey) -> Option<Finding> {
    let cut_off = nodes(status, |node| survey.cut_off.contains(&node.address.as_str().into()))?;
    let summary = format!("Running, but cut off from the nodes that serve: {cut_off}.");
    let advice = "Check the network and the firewall between them, in both directions. Until then no repair or split can \
                  use such a node. Send HTTP callers only to nodes whose /servez passes.";
    finding(Severity::Warning, "node_cut_off", summary, advice)
}

/// Only the largest pair is named, since a cut shows from both of its sides, and to single nodes too.
fn parted(status: &Status, survey: &Survey) -> Option<Finding> {
    let pair = survey.parted.iter().min_by_key(|pair| (Reverse(pair[0].len()), *pair))?.each_ref();
    let [callers, others] = pair.map(|set| nodes(status, |node| set.contains(&node.address.as_str().into())));
    let summary = format!("The network parts {} from the shards on {}.", callers?, others?);
    let advice = "Check the network and the firewall between them, in both directions. Other nodes may be on either side. \
                  No money is lost, but payments and reads that must cross are refused until then.";
    finding(Severity::Critical, "shards_parted", summary, advice)
}

fn untried(survey: &Survey) -> Option<Finding> {
    let links = Some(survey.untried_links).filter(|&links| links > 0)?;
    let summary = format!(
        "Of the links between shards and within them, {links} went untried. A cut there shows once a payment meets it."
    );
    finding(
        Severity::Ok,
        "links_untried",
        summary,
        "After a change to the network, run `pennyrail status --all-links`.",
    )
}

fn short(status: &Status, survey: &Survey, spread: Spread) -> Option<Finding> {
    let is_short = |shard: &Shard| shard.state == ShardState::Short;
    let summary = format!("Too few copies of {}.", shards(status, is_short)?);
    let Some(missing) = names(status, is_short, |shard| shard.missing.clone()) else {
        let advice =
            format!("The policy asks for more, and they are made by themselves. That takes {spread}, with the memory.");
        return finding(Severity::Warning, "short_of_replicas", summary, advice);
    };
    let running = survey.node_records.iter().filter(|record| survey.statuses.contains_key(&record.addr));
    let (drained, serving): (Vec<_>, Vec<_>) = running.partition(|record| record.intent == Intent::Drain);
    let places = spread.pick(serving.iter().map(|record| &record.domain), |domain| domain);
    let advice = if places.len() < spread.replicas {
        let usable = drained.iter().filter(|record| spread.admits(&record.domain, places.iter().copied()));
        match list(usable.map(|record| record.name.to_string()).collect()) {
            Some(drained) => {
                format!("No machine is left to take a new copy. Undo the drain of {drained}, or add a machine.")
            }
            None => format!("No machine is left to take a new copy. Bring back {missing}, or add a machine."),
        }
    } else {
        format!(
            "New copies are made by themselves, on nodes that have the memory. If this lasts, check the network to {missing}, or add a machine."
        )
    };
    finding(Severity::Warning, "short_of_replicas", summary, advice)
}

fn shared_machines(status: &Status, survey: &Survey) -> Option<Finding> {
    let domains = HashMap::<_, _>::from_iter(survey.up().map(|node| (&node.addr, &node.domain)));
    let shares = |shard: &Shard| {
        // A replica and its replacement may be on one node.
        let nodes = Vec::from_iter(BTreeSet::from_iter(&shard.addresses).into_iter().filter_map(|it| domains.get(it)));
        (0..nodes.len()).any(|at| nodes[..at].iter().any(|other| other.shares_machine(nodes[at])))
    };
    let summary = format!("Nodes with the same --machine hold two copies of {}.", shards(status, shares)?);
    let advice =
        "One copy moves by itself to a machine that has none. If this lasts, add a machine, or mend the labels.";
    finding(Severity::Warning, "shared_machine", summary, advice)
}

fn stuck_handoffs(status: &Status) -> Option<Finding> {
    let stuck = status.handoffs.iter().filter(|handoff| {
        !handoff.has_ended()
            && handoff.in_stage_ms > if handoff.stage == Stage::Sealed { STUCK_SEALED_MS } else { STUCK_MS }
    });
    let stuck: Vec<_> = stuck.collect();
    let names = stuck.iter().map(|handoff| {
        let (kind, prefix, seconds) = (handoff.kind, &handoff.prefix, handoff.in_stage_ms / 1e3);
        format!("the {kind} of {prefix}* ({} for {seconds:.0} s)", handoff.stage)
    });
    let summary = format!("Stuck: {}.", list(names.collect())?);
    let (severity, advice) = if stuck.iter().any(|handoff| handoff.stage == Stage::Sealed) {
        let advice = "Nobody serves sealed keys, and nothing undoes a seal. It ends by itself once both of its groups \
                      have a majority that can vote, and reach each other, so bring back their nodes and mend any other finding.";
        (Severity::Critical, advice)
    } else {
        (
            Severity::Warning,
            "That holds up no keys. Mend any other finding, and look for a slow disk or link on the nodes of its shards.",
        )
    };
    finding(severity, "handoff_stuck", summary, advice)
}

fn archive(status: &Status, survey: &Survey) -> Option<Finding> {
    let budgets = HashMap::<_, _>::from_iter(survey.up().map(|node| (Some(&*node.name), node.archive_budget)));
    let budget_of = |shard: &Shard| *budgets.get(&shard.leader.as_deref()).unwrap_or(&status.archive_budget);
    let spent = |shard: &Shard| shard.unarchived as f64 / budget_of(shard).max(1) as f64;
    let fullest = status.shards.iter().max_by(|one, other| spent(one).total_cmp(&spent(other)))?;
    let (held, budget) = (fullest.unarchived, budget_of(fullest));
    let mut summary = format!("Shard {}* holds {held} unarchived records, of a budget of {budget}.", fullest.prefix);
    let troubled = nodes(status, |node| node.archive_trouble.is_some());
    let (code, cure) = match troubled.zip(status.nodes.iter().find_map(|node| node.archive_trouble.as_ref())) {
        Some((troubled, trouble)) => {
            summary = format!("The archive fails on {troubled}: {}. {summary}", trouble.trim_end_matches('.'));
            ("archive_down", "Mend its store, its credentials, or each node's --archive. The nodes' logs say more.")
        }
        None if held > budget / 2 => ("archive_behind", "The archive is slower than the payments: check its store."),
        None => return None,
    };
    let advice = format!(
        "{cure} At the budget a shard refuses new transfers. It is the least that --archive-budget and --memory allow."
    );
    finding(if held >= budget { Severity::Critical } else { Severity::Warning }, code, summary, advice)
}

/// A node without a lease answers nothing about money. One that has just started has had no time to fail to get one.
fn lease(survey: &Survey) -> Option<Finding> {
    let leases = survey.up().filter_map(|node| Some((node, node.facts.lease.as_ref()?)));
    let is_short = |lease: &LeaseStatus| lease.is_running_out() || lease.left.is_zero() && lease.trouble.is_some();
    let mut short = Vec::from_iter(leases.filter(|(_, lease)| is_short(lease)));
    let (_, worst) = *short.iter().min_by_key(|(_, lease)| lease.left)?;
    short.retain(|(_, lease)| lease.left.is_zero() == worst.left.is_zero());
    let names = list(short.iter().map(|(node, _)| node.name.to_string()).collect())?;
    let why = worst.trouble.as_deref().unwrap_or("the fence does not answer");
    let advice = "`pennyrail fence` says where the fence is, and the nodes' logs say what fails. Unless this cluster is only \
                  waiting after a restore, let the nodes reach that place. See docs/guides/backup.md.";
    if worst.left.is_zero() {
        let summary = format!("There is no lease on {names}, so no shard that is led there serves: {why}.");
        return finding(Severity::Critical, "no_lease", summary, advice);
    }
    let summary = format!("Payments stop in {} s, when the lease on {names} ends: {why}.", worst.left.as_secs());
    finding(Severity::Warning, "lease_ending", summary, advice)
}

fn unwritable_fence(survey: &Survey) -> Option<Finding> {
    let fails = |lease: &LeaseStatus| lease.trouble.as_deref() == Some(LeaseStatus::UNWRITABLE);
    let failing = survey.up().filter(|node| node.facts.lease.as_ref().is_some_and(fails));
    let names = list(failing.map(|node| node.name.to_string()).collect())?;
    let summary = format!("The fence's place takes no writes from {names}, so revocations and restores can fail.");
    let advice = "`pennyrail fence` says where it is, and the nodes' logs say what fails. Give that place room, and the nodes the right \
                  to write there. Then repeat any revocation that has failed.";
    finding(Severity::Warning, "fence_unwritable", summary, advice)
}

fn lost_files(survey: &Survey) -> Option<Finding> {
    let files = BTreeSet::from_iter(survey.up().flat_map(|node| &node.lost_files).map(ToString::to_string));
    let summary = format!("Missing, damaged or unreadable in the archive: {}.", list(files.into_iter().collect())?);
    let advice = "The nodes' logs say which. If the store refuses to give one, bring it back from its cold storage class, \
                  or let the nodes read it. If the archive has been moved, keep the old place, and copy all of `history/` \
                  from it again. Otherwise restore each, or the pack that held it, from a backup of the archive. Until then, the \
                  statements, old keys and old changes that need one are answered with 503. Balances do not depend on it.";
    finding(Severity::Critical, "archive_file_lost", summary, advice)
}

/// A backup is due after one interval, and has another in which to finish.
fn backup_overdue(survey: &Survey) -> Option<Finding> {
    let every = survey.up().find_map(|node| node.policy.backup_every)?;
    let state = match survey.newest_backup() {
        Some((_, age)) if age <= 2 * every => return None,
        Some((name, age)) => format!("the newest, {name}, is {} s old", age.as_secs()),
        None => "none is known to be complete".into(),
    };
    let advice = match survey.up().find_map(|node| node.backups.trouble.as_ref()) {
        Some(trouble) => format!("An attempt failed: {trouble}. Mend that, and run `pennyrail backup`."),
        None => "One may be under way. If this lasts, run `pennyrail backup`, which says what stops it.".into(),
    };
    let summary = format!("A backup is due every {} s, and {state}.", every.as_secs());
    finding(Severity::Warning, "backup_overdue", summary, advice)
}

fn rehearsal(status: &Status) -> Option<Finding> {
    let summary = format!("This cluster is a rehearsal, restored from backup {}.", status.rehearsal_of.as_ref()?);
    let advice = "The ledger that it copies has not been fenced, so its money is not real. Send it no real payment.";
    finding(Severity::Ok, "rehearsal", summary, advice)
}

fn receipts(status: &Status) -> Option<Finding> {
    let piled = shards(status, |shard| shard.receipts > USUAL_RECEIPTS + u64::from(shard.ops))?;
    let summary = format!("Receipts are piling up on {piled}: {} credits are in flight.", status.receipts);
    let advice = "No money is lost. The payees' shards are slow or do not serve, and are credited once they do.";
    finding(Severity::Warning, "receipts_piling_up", summary, advice)
}

fn disks_filling(survey: &Survey) -> Option<Finding> {
    let low = survey.up().filter(|node| node.facts.disk_space.free_bytes < node.facts.disk_space.wanted_bytes);
    let low = low.map(|node| format!("{} ({} MiB free)", node.name, node.facts.disk_space.free_bytes >> 20));
    let summary = format!("The disk is nearly full on {}.", list(low.collect())?);
    let advice = "Free some space there, or enlarge the disk, or drain the node. A node stops when a write fails.";
    finding(Severity::Warning, "disk_nearly_full", summary, advice)
}

fn tied_clocks(survey: &Survey) -> Option<Finding> {
    let tied = list(survey.up().filter(|node| node.facts.are_clocks_tied).map(|node| node.name.to_string()).collect())?;
    let summary = format!(
        "The clocks in reach of {tied} differ, and nothing tells which is right, so no shard that is led there takes new transfers."
    );
    let advice = "Set the wrong clock, which may be that of the fence's store, or start another node. Balances can still \
                  be read, and known keys get their outcomes.";
    finding(Severity::Critical, "clocks_tied", summary, advice)
}

fn clocks(status: &Status) -> Option<Finding> {
    let wrong = nodes(status, |node| node.clock_error_ms.unsigned_abs() > MAX_CLOCK_ERROR_MS)?;
    let worst = status.nodes.iter().map(|node| node.clock_error_ms).max_by_key(|error| error.unsigned_abs())?;
    let (seconds, direction) = (worst.unsigned_abs() / 1000, if worst > 0 { "ahead of" } else { "behind" });
    let summary = format!("The clock on {wrong} is up to {seconds} s {direction} the time that the cluster has kept.");
    let advice = "Check NTP there. No money is at risk, but if most clocks and that of the fence's store are wrong, \
                  entries get wrong times and keys may be refused as dated in the future. If you have just \
                  corrected the clocks, this clears in ten minutes.";
    finding(Severity::Warning, "clock_wrong", summary, advice)
}

fn slow(status: &Status) -> Option<Finding> {
    let summary = format!("Far more stalls or lost packets on {} than elsewhere.", nodes(status, |node| node.slow)?);
    let advice = "Check that machine's CPU steal, swap, disk and network. Its leads move to other nodes, and so do its \
                  replicas if this lasts. This clears 4 to 30 s after it is well.";
    finding(Severity::Warning, "node_slow", summary, advice)
}

fn out_of_memory(status: &Status) -> Option<Finding> {
    let full = nodes(status, |node| node.out_of_memory)?;
    let summary = format!(
        "No memory for more accounts or holds on {full}. Shards with a replica there open none, and refuse a payer's first payment under a cap."
    );
    finding(Severity::Critical, "out_of_memory", summary, "Add machines, or restart those nodes with more --memory.")
}

fn http_saturated(status: &Status) -> Option<Finding> {
    let summary =
        format!("An HTTP thread has no time to spare on {}.", nodes(status, |node| node.http_busy > MAX_HTTP_BUSY)?);
    let advice = "Splitting shards does not help. Spread callers over more nodes, raise --http-threads if the machine \
                  has idle cores, or send transfers in batches.";
    finding(Severity::Warning, "http_saturated", summary, advice)
}

fn strained(status: &Status) -> Option<Finding> {
    let strained = nodes(status, |node| node.strained && !node.out_of_memory)?;
    let advice =
        "Shards split and move by themselves if a node has room and `pennyrail policy` allows. If not, add machines.";
    finding(Severity::Ok, "node_strained", format!("No time or memory to spare on {strained}."), advice)
}

fn draining(status: &Status) -> Option<Finding> {
    let is_draining = |node: &Node| node.state == NodeState::Draining;
    let left: usize = status.nodes.iter().filter(|node| is_draining(node)).map(|node| node.replicas).sum();
    let summary = format!("Draining {}; replicas left to move: {left}.", nodes(status, is_draining)?);
    let advice = "Leave it on until it is idle. If that number does not fall, no other machine has room.";
    finding(Severity::Ok, "node_draining", summary, advice)
}

fn idle(status: &Status) -> Option<Finding> {
    // While a shard lacks a copy, an idle node is where the next one goes. While its nodes are not known, one that looks idle may only lack its mount.
    let is_spare = status.shards.iter().all(|shard| shard.missing.is_empty() && shard.is_placed);
    let idle = nodes(status, |node| is_spare && node.state == NodeState::Idle && !node.drained)?;
    let advice =
        "`pennyrail fleet` says which can be released and switched off. Until then, splits and repairs can use them.";
    finding(Severity::Ok, "node_idle", format!("Nothing is kept on {idle}."), advice)
}

fn emptied(status: &Status) -> Option<Finding> {
    let emptied = nodes(status, |node| node.state == NodeState::Idle && node.drained)?;
    let advice =
        "Switch it off. To use it again, run `pennyrail drain --undo`, or `pennyrail leave --undo` on its machine.";
    finding(Severity::Ok, "node_drained", format!("A drain or a notice keeps {emptied} empty."), advice)
}

/// The silent voters of those groups that splits are making which have no majority.
fn awaited_by_receivers(survey: &Survey) -> Option<String> {
    let rosters = survey.receivers.values();
    let short = rosters.filter(|roster| !roster.is_quorum(|voter| survey.replicas().any(|it| it.replica == voter)));
    let silent = short.flat_map(|roster| &roster.voters).filter(|voter| survey.has_its_disk(voter).is_none());
    list(BTreeSet::from_iter(silent.map(|voter| voter.name.to_string())).into_iter().collect())
}

/// A sentence for the end of some advice, or nothing. Such a group's latest members may be known only to nodes that are silent.
fn if_receivers_have_moved(status: &Status, survey: &Survey) -> String {
    let unled = Vec::from_iter(survey.receivers.iter().filter(|(group, _)| !survey.is_led(**group)));
    let may_have_joined = |node: &Node| {
        !node.is_up()
            && node.state != NodeState::Released
            && unled.iter().any(|(_, roster)| roster.voters.iter().all(|voter| voter.addr.as_str() != node.address))
    };
    nodes(status, may_have_joined).map_or(String::new(), |silent| {
        format!(" Repairs may have moved the shard that a split is making, so first try to bring back {silent} too.")
    })
}

/// Such a split is aborted, unless its seal comes first. Either way the next node must not be stopped yet.
fn short_receivers(survey: &Survey) -> Option<Finding> {
    let is_lost = |voter: &&Member| {
        survey.has_its_disk(voter) == Some(false)
            || survey.replicas().any(|it| it.replica == voter.replica && !it.vouched)
    };
    let is_waiting = |group: GroupId| survey.replicas().all(|it| it.group != group || it.marker.is_none());
    let short =
        survey.receivers.iter().filter(|(it, roster)| is_waiting(**it) && roster.voters.iter().any(|it| is_lost(&it)));
    let lost = short.clone().flat_map(|(_, it)| &it.voters).filter(is_lost).map(|voter| voter.name.to_string());
    let lost = list(BTreeSet::from_iter(lost).into_iter().collect())?;
    let summary = format!(
        "Too few copies of a shard that a split is making: {lost} came back from a reboot, or on another disk."
    );
    let advice = match short.clone().all(|(group, _)| survey.is_led(*group)) {
        true => "This mends by itself. Stop no other node until it has.",
        false => "That shard has no leader. Stop no other node, and bring back any that does not answer.",
    };
    finding(Severity::Warning, "short_of_replicas", summary, advice)
}

fn off(status: &Status, survey: &Survey) -> Option<Finding> {
    let off = nodes(status, |node| node.state == NodeState::Off)?;
    let advice = if !survey.replicas().any(|it| it.handoff.is_some_and(|(handoff, _)| handoff.is_split())) {
        "No shard counts on such a node. If you did not switch it off, it has failed and been replaced."
    } else {
        "No shard that serves counts on such a node, but a split that is under way may. Drain it before you delete its folder."
    };
    finding(Severity::Ok, "node_off", format!("Switched off or gone: {off}."), advice)
}

/// The nodes that such shards miss, and that may yet come back with their replicas.
fn awaited(status: &Status, is_such: impl Fn(&Shard) -> bool) -> Option<String> {
    names(status, is_such, |shard| shard.missing.iter().filter(|name| !shard.wiped.contains(name)).cloned().collect())
}

/// Some nodes of each such shard, each named once.
fn names(status: &Status, is_such: impl Fn(&Shard) -> bool, nodes_of: fn(&Shard) -> Vec<String>) -> Option<String> {
    let such = status.shards.iter().filter(|shard| is_such(shard));
    list(BTreeSet::from_iter(such.flat_map(nodes_of)).into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_names_only_the_first_few() {
        let names = (0..200).map(|node| format!("n{node}")).collect();
        assert_eq!(list(names).unwrap(), "n0, n1, n2, n3, n4 and 195 more");
    }

    #[test]
    fn old_folders_go_back_one_at_a_time_only_if_the_new_ones_hold_a_majority() {
        let names = |names: &str| names.split_whitespace().map(String::from).collect();
        let advice = |others| {
            let (replicas, wiped, state) = (names("n1 n2 n3"), names("n1 n2"), ShardState::NoMajority);
            let lost = Shard { prefix: "0".into(), replicas, wiped, state, ..Shard::default() };
            let other = Shard { prefix: "1".into(), replicas: names(others), ..Shard::default() };
            put_folders_back(&[lost, other], has_lost_its_disks).unwrap()
        };
        assert!(advice("n1 n4 n5").ends_with("n1 and n2 are only unmounted or moved, put them back and restart."));
        assert!(advice("n1 n2 n5").contains("one node at a time, and wait in between until no copy of 1* is missing"));
    }
}
