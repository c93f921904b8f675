//! `pennyrail rotate`

use std::{path::PathBuf, time::Duration};

use access::{Authority, Rotation, RotationProbes, RotationStep};
use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use client::{Client, Contact, Credentials, Error};
use strum::VariantNames;
use wire::{Addr, NodeRecord};

use crate::remote::{DEFAULT_TIMEOUT, Seeds};

#[derive(clap::Args)]
pub struct Args {
    /// The steps go in this order. Restart the nodes in turn after each but the last
    #[arg(value_parser = PossibleValuesParser::new(RotationStep::VARIANTS).try_map(|it| it.parse::<RotationStep>()))]
    step: RotationStep,
    /// The folder that `pennyrail credentials` made
    dir: PathBuf,
    #[command(flatten)]
    seeds: Seeds,
    /// Go on though these nodes do not answer. Each needs the latest `node` folder before it runs again
    #[arg(long, value_name = "NODE,...", value_delimiter = ',', value_parser = crate::typed::word)]
    without: Vec<String>,
    /// How long to wait for each node [default: 5s]
    #[arg(long, value_parser = crate::typed::duration)]
    timeout: Option<Duration>,
}

/// Whether a node runs with the files of the last step.
enum Progress {
    /// It does, and knows of this many nodes.
    Done(usize),
    Behind,
    Silent(Contact),
}

impl Args {
    pub fn run(self) -> Result<()> {
        let rotation = Rotation(Authority(self.dir.clone()));
        let _lock = rotation.0.lock()?;
        let last = rotation.last_step()?;
        if last != RotationStep::Finish && self.step == last.next() {
            tokio::runtime::Runtime::new()?.block_on(self.check_nodes(last, rotation.probes()?))?;
        }
        rotation.take(self.step)?;
        let (node, ca) = (rotation.0.node(), rotation.0.ca());
        let (node, ca, dir) = (node.display(), ca.display(), self.dir.display());
        match self.step {
            RotationStep::Prepare => println!("Give {ca}, which has both authorities, to every client."),
            RotationStep::Switch => println!("Go on only if every client has loaded both authorities, from {ca}."),
            RotationStep::Distrust => println!("Give {ca}, which has only the new authority, to every client."),
            RotationStep::Retire => println!("Each node accepts the old secret until it is restarted."),
            RotationStep::Finish if last == self.step => println!("No rotation is under way in {dir}."),
            RotationStep::Finish => println!("The old authority and the old secret are deleted from {dir}."),
        }
        if self.step != RotationStep::Finish {
            println!("On each node in turn: copy {node} there, restart it, and wait for /readyz.");
            println!("Then run `pennyrail rotate {} {dir}`.", self.step.next());
        }
        Ok(())
    }

    /// Fails unless every node has taken the `last` step, or is excused.
    async fn check_nodes(&self, last: RotationStep, probes: RotationProbes) -> Result<()> {
        let timeout = self.timeout.unwrap_or(DEFAULT_TIMEOUT);
        let accepted = if last == RotationStep::Retire { &probes.new_secret } else { &probes.old_secret };
        let client = Client::connect(self.seeds.node.clone(), accepted.clone()).await;
        let client = client.context("cannot list the nodes; name one that serves with --node")?.with_timeout(timeout);
        let nodes = client.node_records().await?;
        let ask = |node: &NodeRecord| tokio::spawn(progress(node.addr.clone(), last, probes.clone(), timeout));
        let (mut problems, mut done) = (Vec::new(), 0);
        for (NodeRecord { name, addr, intent, .. }, asking) in nodes.iter().zip(Vec::from_iter(nodes.iter().map(ask))) {
            let is_excused = !intent.is_on() || self.without.iter().any(|it| **it == **name || it == addr.as_str());
            match asking.await? {
                Progress::Done(known) if known <= nodes.len() => done += 1,
                Progress::Done(_) => problems.push(format!("{name} knows of a node that was not listed: try again")),
                Progress::Behind => problems.push(format!(
                    "{name} ({addr}) still runs with the credentials from before `{last}`: copy {} to it, and restart it",
                    self.dir.join("node").display()
                )),
                Progress::Silent(_) if is_excused => {
                    println!("{name} ({addr}) was not checked. Stop it, or give it the latest credentials before it runs.");
                }
                Progress::Silent(contact) => problems.push(format!(
                    "{name} ({addr}) cannot be checked, since {contact}: start it, or give --without {name}"
                )),
            }
        }
        ensure!(
            problems.is_empty(),
            "it is too early for `{}`, so nothing was changed\n{}",
            self.step,
            problems.join("\n")
        );
        ensure!(done > 0, "no node could be checked, so nothing was changed");
        println!("{done} of {} nodes run with the credentials of `{last}`.", nodes.len());
        Ok(())
    }
}

async fn progress(node: Addr, last: RotationStep, probes: RotationProbes, timeout: Duration) -> Progress {
    let client = |credentials: Credentials| Client::new(vec![node.clone()], credentials).with_timeout(timeout);
    let ask = async |credentials: &Credentials| client(credentials.clone()).status(Some(node.clone())).await;
    // A node that still shows the old certificate is never shown the new secret, so it cannot be asked with that yet.
    let newest = if last == RotationStep::Prepare { &probes.old_secret } else { &probes.new_secret };
    let (old, new, old_peer, new_peer) =
        tokio::join!(ask(&probes.old_secret), ask(newest), ask(&probes.old_certificate), ask(&probes.new_certificate));
    let denies_old = matches!(old, Err(Error::Denied(_)));
    let refuses_enough = match last {
        RotationStep::Prepare | RotationStep::Switch => true,
        RotationStep::Distrust => old_peer.is_err(),
        RotationStep::Retire | RotationStep::Finish => old_peer.is_err() && denies_old,
    };
    match (old, new, new_peer) {
        (_, Ok(_), Ok(status)) if refuses_enough => Progress::Done(status.known_nodes as usize),
        // A node that cannot yet tell which tokens are valid neither takes the old secret nor denies it.
        (Err(_), _, _) if old_peer.is_err() => Progress::Silent(client(probes.old_secret.clone()).contact(&node).await),
        _ => Progress::Behind,
    }
}
