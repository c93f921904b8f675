//! The drill's end of the controls. Calls block, and fail within a few seconds if the node is paused or dead.

use std::{io::BufReader, time::Duration};

use anyhow::Result;
use serde::Serialize;
use ureq::Agent;
use wire::{Hold, NodeStatus};

use super::{Faults, Noted};

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Remote {
    agent: Agent,
    http: String,
}

impl Remote {
    /// `http` is like `http://127.0.0.1:7101`.
    pub fn new(http: &str) -> Remote {
        // A kept connection would fail the first call after each restart of the node.
        let config = Agent::config_builder().proxy(None).max_idle_connections(0).timeout_global(Some(TIMEOUT));
        Remote { agent: config.build().into(), http: http.into() }
    }

    pub fn set_faults(&self, faults: &Faults) -> Result<()> {
        self.put("faults", faults)
    }

    pub fn set_holds(&self, holds: &[Hold]) -> Result<()> {
        self.put("holds", holds)
    }

    pub fn status(&self) -> Result<NodeStatus> {
        Ok(self.agent.get(self.url("status")).call()?.body_mut().read_json()?)
    }

    /// Blocks for each note, and ends with the node's process.
    pub fn notes(&self) -> Result<impl Iterator<Item = Noted> + Send + use<>> {
        let request = self.agent.get(self.url("notes")).config().timeout_global(None).build();
        let lines = BufReader::new(request.call()?.into_body().into_reader());
        Ok(serde_json::Deserializer::from_reader(lines).into_iter().map_while(Result::ok))
    }

    fn put(&self, control: &str, value: impl Serialize) -> Result<()> {
        self.agent.put(self.url(control)).send_json(value)?;
        Ok(())
    }

    fn url(&self, control: &str) -> String {
        format!("{}/drill/{control}", self.http)
    }
}
