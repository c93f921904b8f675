//! The first write to the log of the node that founds a cluster. It is the only voter of every group, and no group serves
//! until it has been given its other voters.

use ledger::GroupId;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{Birth, ClusterConfig, Create, Format, Manifest, Member, Policy, ReplicaId, Roster, SnapshotEnd};

use crate::{
    Config, Identity, SnapshotId,
    consensus::GENESIS,
    env::wal::{Record, Saved, encode},
};

/// For an empty ledger: one group, which owns every key.
pub fn found(config: &Config, identity: Identity, cluster_config: ClusterConfig, policy: Policy) -> Vec<u8> {
    let mut rng = rng(config);
    let member = founder(config, identity, &mut rng);
    let birth = if config.formats.newest >= Format::V7 { Birth::Founded } else { Birth::Root };
    let root = Create { birth, ..first_replica(member, GroupId(rng.random())) };
    let format = Record::Format(config.formats.newest);
    [format, Record::Joined(cluster_config), Record::Policy(1, policy), Record::Created(root)]
        .iter()
        .flat_map(encode)
        .collect()
}

/// For a ledger that is restored from a backup. Each of these groups starts from a snapshot that says what to load.
pub fn found_restored(
    config: &Config,
    identity: Identity,
    cluster_config: ClusterConfig,
    manifest: &Manifest,
    groups: &[(GroupId, SnapshotId)],
) -> Vec<u8> {
    let mut rng = rng(config);
    let mut records =
        vec![Record::Format(config.formats.newest), Record::Joined(cluster_config), Record::Policy(1, manifest.policy)];
    records.extend(manifest.tokens.iter().cloned().map(Record::Token));
    for &(group, file) in groups {
        let origin = first_replica(founder(config, identity, &mut rng), group);
        let (roster, scribes) = (origin.roster.clone(), Vec::new());
        let end = SnapshotEnd { index: GENESIS.index, term: GENESIS.term, commands: 0, roster, scribes };
        let (replica, snapshot) = (origin.member.replica, Saved { file, end });
        records.extend([Record::Created(origin), Record::Saved { replica, snapshot, replaces_log: true }]);
    }
    records.iter().flat_map(encode).collect()
}

/// The node may be started with the same entropy, and must not draw these ids again. So the seed is inverted.
fn rng(config: &Config) -> SmallRng {
    SmallRng::seed_from_u64(!config.entropy)
}

fn founder(config: &Config, identity: Identity, rng: &mut SmallRng) -> Member {
    Member {
        replica: ReplicaId(rng.random_range(1..=u64::MAX)),
        name: config.name.clone(),
        addr: config.addr.clone(),
        domain: config.domain.clone(),
        disk: identity.disk,
        boot: identity.boot,
    }
}

fn first_replica(member: Member, group: GroupId) -> Create {
    Create { roster: Roster::of(vec![member.clone()]), member, group, birth: Birth::Root }
}
