//! The scaling policy.

use std::time::Duration;

use axum::Json;
use client::Client;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{
    Body, Problem,
    guard::CallersClient,
    parse,
    problem::MEDIA_TYPE,
    versions::{Named, Version},
};

#[derive(Debug, Serialize, ToSchema)]
pub struct Policy {
    /// Whether shards split, merge and move by themselves.
    pub autoscale: bool,
    /// Transfers and reads a second at which a shard splits. With null: when it keeps its node busy.
    pub split_above: Option<u32>,
    /// The rate below which two siblings merge. With null: when one node would hardly notice both.
    pub merge_below: Option<u32>,
    /// For how many seconds the load must stay low before shards merge or gather.
    pub merge_after_s: f64,
    /// Shards do not gather on fewer nodes than this.
    pub min_nodes: u32,
    /// The seconds between scheduled backups. With null there are none.
    pub backup_every_s: Option<f64>,
    /// The copies of each shard.
    pub replicas: u8,
}

impl Policy {
    fn new(policy: wire::Policy, replicas: u8) -> Policy {
        let wire::Policy { autoscale, split_above, merge_below, merge_after, min_nodes, backup_every, basis: _ } =
            policy;
        let backup_every_s = backup_every.map(|span| span.as_secs_f64());
        Policy {
            autoscale,
            split_above,
            merge_below,
            merge_after_s: merge_after.as_secs_f64(),
            min_nodes,
            backup_every_s,
            replicas,
        }
    }
}

/// Any of the policy's fields. Those left out stay as they are.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyChange {
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = bool)]
    pub autoscale: Option<bool>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 4294967295u32)]
    pub split_above: Option<Option<u32>>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<u32>, minimum = 0, maximum = 4294967295u32)]
    pub merge_below: Option<Option<u32>>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = f64, minimum = 0, maximum = 3600)]
    pub merge_after_s: Option<f64>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = u32, minimum = 0, maximum = 4294967295u32)]
    pub min_nodes: Option<u32>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<f64>, minimum = 1, maximum = 31536000)]
    pub backup_every_s: Option<Option<f64>>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = u8, minimum = 1, maximum = 9)]
    pub replicas: Option<u8>,
}

/// Tells a null from a field that is left out.
fn given<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

impl PolicyChange {
    /// Returns the policy as it then is.
    pub async fn apply(self, client: &Client) -> Result<Policy, Problem> {
        self.apply_if(client, None).await
    }

    async fn apply_if(self, client: &Client, version: Option<u64>) -> Result<Policy, Problem> {
        let allowed = 0.0..=wire::Policy::LONGEST_MERGE_AFTER.as_secs_f64();
        if self.merge_after_s.is_some_and(|seconds| !allowed.contains(&seconds)) {
            return Err(Problem::invalid("merge_after_s: give seconds, from 0 to 3600"));
        }
        let (least, most) = wire::Policy::BACKUP_INTERVALS.into_inner();
        let (least, most) = (least.as_secs_f64(), most.as_secs_f64());
        if self.backup_every_s.flatten().is_some_and(|seconds| !(least..=most).contains(&seconds)) {
            return Err(Problem::invalid(format!("backup_every_s: give seconds, from {least} to {most}, or null")));
        }
        let edit = wire::PolicyEdit {
            autoscale: self.autoscale,
            split_above: self.split_above,
            merge_below: self.merge_below,
            merge_after: self.merge_after_s.map(Duration::from_secs_f64),
            min_nodes: self.min_nodes,
            backup_every: self.backup_every_s.map(|every| every.map(Duration::from_secs_f64)),
        };
        if edit == wire::PolicyEdit::default() && self.replicas.is_none() && version.is_none() {
            return known_policy(client).await;
        }
        let ordered = client.order_policy(self.replicas, edit, version).await.map_err(Problem::of_order)?;
        Ok(Policy::new(ordered.policy, ordered.replicas))
    }
}

/// Show the scaling policy
#[utoipa::path(
    get, path = "/v1/policy",
    responses(
        (status = 200, description = "The policy", body = Policy),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn get_policy(CallersClient(client): CallersClient) -> Result<Json<Policy>, Problem> {
    known_policy(&client).await.map(Json)
}

/// What one node knows, which takes no majority.
async fn known_policy(client: &Client) -> Result<Policy, Problem> {
    let status = client.status(None).await?;
    let cluster =
        status.cluster_config.ok_or_else(|| Problem::unavailable("this node has not joined a cluster yet"))?;
    Ok(Policy::new(status.policy, cluster.replicas))
}

/// Read the version that a change of policy names
#[utoipa::path(
    get, path = "/v1/policy/version",
    responses(
        (status = 200, description = "The version", body = Version),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn policy_version(CallersClient(client): CallersClient) -> Result<Json<Version>, Problem> {
    Ok(Json(client.policy_version().await?.into()))
}

/// Change the scaling policy
///
/// The change is on two disks when this answers, reaches every node within moments, and outlasts restarts.
#[utoipa::path(
    patch, path = "/v1/policy",
    params(Named),
    request_body = PolicyChange,
    responses(
        (status = 200, description = "The policy as it now is", body = Policy),
        (status = 409, description = "That is not its version, or shards cannot have so many replicas", body = Problem, content_type = MEDIA_TYPE),
        (status = 428, description = "It names no version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn patch_policy(
    CallersClient(client): CallersClient,
    Named { version }: Named,
    body: Body,
) -> Result<Json<Policy>, Problem> {
    let change: PolicyChange = parse::object(&body?, r#"{"split_above": 20000, "merge_below": null}"#)?;
    change.apply_if(&client, Some(version)).await.map(Json)
}
