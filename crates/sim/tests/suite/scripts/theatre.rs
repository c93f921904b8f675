//! Carries out a script's commands on a simulated cluster.

use std::{collections::BTreeMap, time::Duration};

use check::Time;
use client::{Ask, Wait};
use ledger::{AccountId, Currency, Instruction, Prefix, Query, Terms, Timestamp, Transfer, TransferId};
use sim::{Fault, FaultId, Party, Path, World};
use wire::{Format, Formats, Intent, Policy, Stage};

use super::{
    Result,
    cast::Cast,
    cluster,
    command::{Command, StageName},
    faults,
    story::{self, Story},
};

const SECOND: Duration = Duration::from_secs(1);

pub struct Theatre {
    pub world: World,
    cast: Cast,
    story: Story,
    currency: Currency,
    accounts: BTreeMap<String, Vec<AccountId>>,
    transfers: BTreeMap<String, Instruction>,
    /// Each with the command that made it.
    faults: Vec<(&'static str, FaultId)>,
    last_id: u128,
    backlog: usize,
}

impl Theatre {
    pub fn open(command: &Command, seed: u64) -> Result<Theatre> {
        let formats = if let Command::Cluster { formats, .. } = command { *formats } else { None };
        let mut world = World::of_build(
            formats.unwrap_or(Formats::OF_THIS_BUILD),
            cluster::shape(command)?,
            seed,
            crate::fixtures::trace_level(),
        )?;
        world.back_up(0);
        let currency = "PNY".parse()?;
        world.ask(0, Ask::Issue(currency, 1_000_000_000.try_into()?))?;
        world.settle()?;
        let (story, accounts, transfers, faults) = Default::default();
        Ok(Theatre {
            cast: Cast::new(&world),
            world,
            story,
            currency,
            accounts,
            transfers,
            faults,
            last_id: 0,
            backlog: 0,
        })
    }

    pub fn perform(&mut self, command: &Command) -> Result<String> {
        let patience = |wait: &Option<humantime::Duration>| wait.map_or(SECOND, Duration::from);
        let or_zero = |span: &Option<humantime::Duration>| span.map_or(Duration::ZERO, Duration::from);
        let mut said = String::new();
        match command {
            Command::Name(name, part, prefix) => self.cast.name(&self.world, name, part, prefix.0)?,
            Command::Open { name, under, balance, count } => self.open_accounts(name, under.0, *balance, count)?,
            Command::Pay { name, from, to, amount, settled, client, wait, ahead, age, refund_of } => {
                let date = self.world.callers_date().plus(or_zero(ahead)).minus(or_zero(age));
                let transfer = self.transfer(self.accounts(from)?[0], self.accounts(to)?[0], *amount, date)?;
                let payment = refund_of.as_ref().map(|name| self.sent(name)).transpose()?;
                let terms = Terms { refund_of: payment.map(|it| it.transfer.id), ..Terms::default() };
                self.transfers.insert(name.clone(), Instruction { transfer, terms });
                let until = if *settled { Wait::Settled } else { Wait::Committed };
                self.call(name.clone(), *client, Ask::pay(self.sent(name)?, until), patience(wait))?;
            }
            Command::Retry { name, client } => {
                self.call(format!("{name} again"), *client, Ask::pay(self.sent(name)?, Wait::Committed), SECOND)?;
            }
            Command::LookUp(name) => {
                let Transfer { from: payer, id, .. } = self.sent(name)?.transfer;
                self.call(format!("look-up of {name}"), 0, Ask::Search(Query::Outcome { payer, id }), SECOND)?;
            }
            Command::Read { account, client, wait } => {
                self.call(account.clone(), *client, Ask::Read(self.accounts(account)?[0]), patience(wait))?;
            }
            Command::Flood { from, to, rate, rising_to, length, wait, within, oldest, heals } => {
                let first = self.world.calls().len();
                said =
                    self.flood(from, to, gaps(*rate, *rising_to, **length), or_zero(oldest), patience(wait), *heals)?;
                said.extend(within.map(|limit| story::slow_calls(&self.world.calls()[first..], limit)));
            }
            Command::Poll { accounts, rate, rising_to, length } => {
                for (account, gap) in
                    self.accounts(accounts)?.into_iter().cycle().zip(gaps(*rate, *rising_to, **length))
                {
                    self.world.ask(0, Ask::Read(account))?;
                    self.run_until(gap, |_| false)?;
                }
            }
            Command::Split { prefix, until, wait } => self.hand_off(Ask::Split(prefix.0), *until, patience(wait))?,
            Command::Merge { prefix, until } => self.hand_off(Ask::Merge(prefix.0), *until, SECOND)?,
            Command::Trust(name, without_archive, blindly, broken_logs) => {
                for node in self.cast.nodes(name)? {
                    if *blindly {
                        self.world.allow_blind_trust(node);
                    }
                    if *without_archive {
                        self.world.give_up_absentees(node)?;
                    }
                    let ask = match without_archive {
                        true => Ask::TrustWithoutArchive(Party::Node(node).addr(), Prefix::ROOT),
                        false => self.world.trust(node, Prefix::ROOT, *broken_logs),
                    };
                    self.call(name.clone(), 0, ask, SECOND)?;
                }
            }
            Command::Rebuild { from, without, wait } => {
                let silent = without.as_ref().map_or(Ok(Vec::new()), |name| self.cast.nodes(name))?;
                let answering = Vec::from_iter(self.world.nodes().filter(|node| !silent.contains(node)));
                let patience = wait.map_or(10 * SECOND, Duration::from);
                said = story::rebuilds(self.world.rebuild(&self.cast.nodes(from)?, answering, patience)?);
            }
            Command::Drain(name, undo) => self.assign(name, if *undo { Intent::Serve } else { Intent::Drain })?,
            Command::Remove(name) => self.assign(name, Intent::Removed)?,
            Command::HearFrom(name) => {
                let call = self.world.ask(0, Ask::Status(Some(Party::Node(self.cast.nodes(name)?[0]).addr())))?;
                self.run_until(SECOND, |theatre| !theatre.world.calls()[call].is_open())?;
            }
            Command::Install(name, formats) => {
                self.cast.nodes(name)?.into_iter().for_each(|node| self.world.install(node, *formats))
            }
            Command::Relabel(name, like) => {
                let machine = self.world.machine(self.cast.nodes(like)?[0]);
                self.cast.nodes(name)?.into_iter().for_each(|node| self.world.relabel(node, machine))
            }
            &Command::Upgrade(format) => self.call("upgrade".into(), 0, Ask::Upgrade(Format(format)), SECOND)?,
            Command::Formats => {
                let statuses = self.world.nodes().filter_map(|node| self.world.status(node));
                said = format!("formats: {:?}\n", Vec::from_iter(statuses.map(|status| status.format.0)));
            }
            &Command::Policy { merges, min_nodes } => {
                let merge_below = (!merges).then_some(0);
                let policy = Policy { autoscale: true, merge_below, min_nodes, ..self.world.shape().policy };
                self.call("policy".into(), 0, Ask::ReplacePolicy(policy), SECOND)?;
                self.story.scales = true;
            }
            Command::Shards => {
                let markers = self.world.groups().values().filter_map(|group| group.serving);
                let mut shapes: Vec<_> = markers.map(|marker| (marker.prefix.depth(), marker.epoch.0)).collect();
                shapes.sort();
                said = format!("shards, by depth and epoch: {shapes:?}\n");
            }
            Command::Health(name) => {
                said = self.cast.nodes(name)?.into_iter().map(|node| story::health(&self.world, name, node)).collect();
            }
            Command::Elections { at_most } => {
                let before = std::mem::replace(&mut self.story.elections_told, self.story.elections);
                said = format!("at most {} elections\n", (self.story.elections - before).max(*at_most));
            }
            Command::Copies => {
                let open = self.world.handoffs().iter().filter(|it| it.ended == check::Time::NEVER);
                said = format!("copies: {}\n", open.count());
            }
            &Command::Nodes { at_most, replicas_each, ignoring_moves } => {
                said = self.story.nodes(at_most, replicas_each, ignoring_moves, &self.world)
            }
            Command::Run(span) => self.run_until(**span, |_| false)?,
            Command::SkipTo(name) => self.world.skip_to(self.sent(name)?.transfer.id.date())?,
            Command::AwaitBallot(from, to) => {
                self.await_ballot([self.cast.nodes(from)?[0], self.cast.nodes(to)?[0]])?
            }
            Command::AwaitRoster => {
                let seen = self.story.rosters.len();
                self.run_until(20 * SECOND, |theatre| theatre.story.rosters.len() > seen)?;
                said = story::roster(self.story.rosters.get(seen).ok_or("no roster changed")?);
            }
            Command::AwaitDecision => {
                let seen = self.story.decisions;
                self.run_until(20 * SECOND, |theatre| theatre.story.decisions > seen)?;
                if self.story.decisions == seen {
                    return Err("no leader decided anything".into());
                }
            }
            Command::Backlog(name) => {
                let backlog = self.world.backlog(self.cast.nodes(name)?[0]);
                let has_grown = std::mem::replace(&mut self.backlog, backlog) < backlog;
                said = format!("{name}: {} writes wait\n", if has_grown { "more" } else { "no more" });
            }
            Command::Settle => self.world.settle()?,
            Command::Show(None) => said = story::shards(&self.world),
            Command::Show(Some(name)) => {
                let nodes = self.cast.nodes(name)?.into_iter();
                let mut lines: Vec<String> = nodes.map(|node| story::node(&self.world, name, node)).collect();
                lines.sort();
                said = lines.concat();
            }
            Command::Expect { splits, merges } => {
                let done = [Path::Split, Path::Merge].map(|path| self.world.coverage()[path]);
                if done[0] < *splits || done[1] < *merges {
                    return Err(format!("only {done:?} splits and merges have finished").into());
                }
            }
            Command::CountArchiveRetries { at_most } => {
                let count =
                    |world: &World| world.coverage()[Path::SlowSearch] + world.coverage()[Path::ArchiveUnreadable];
                let before = count(&self.world);
                self.run_until(SECOND, |_| false)?;
                said = format!("at most {} retries a second\n", (count(&self.world) - before).max(*at_most));
            }
            Command::CountTraffic => self.world.count_traffic(),
            Command::Traffic { name, kind, packets, peers } => {
                let nodes = self.cast.nodes(name)?.into_iter().map(|node| self.world.traffic(node));
                let nodes: Vec<_> = nodes.collect::<Option<_>>().ok_or("`count_traffic` must come first")?;
                said = story::traffic(name, &nodes, kind.as_ref(), *packets, *peers);
            }
            Command::BackUp(name, with_memory) => {
                let back_up = if *with_memory { World::back_up_with_memory } else { World::back_up };
                self.cast.nodes(name)?.into_iter().for_each(|node| back_up(&mut self.world, node))
            }
            Command::HideMoves(name) => self.cast.nodes(name)?.into_iter().for_each(|node| self.world.hide_moves(node)),
            Command::DiscardLogMarks => self.world.discard_log_marks(),
            Command::LoseFailedMarks => self.world.may_failed_marks_land = false,
            Command::KeepFenceInTheArchive => self.world.keep_fence_in_the_archive(),
            Command::AllowForks => self.world.allow_forks(),
            Command::Heal(kind, oldest) => {
                let healed =
                    self.faults.extract_if(.., |(made_by, _)| kind.as_ref().is_none_or(|kind| kind == made_by));
                let healed: Vec<_> = healed.take(if *oldest { 1 } else { usize::MAX }).collect();
                healed.first().ok_or("there is no such fault to heal")?;
                healed.into_iter().try_for_each(|(_, fault)| self.world.heal(fault))?;
            }
            fault => self.inject(fault)?,
        }
        self.story.hear(&mut self.world);
        Ok(self.story.tell(&self.world) + &said)
    }

    fn inject(&mut self, command: &Command) -> Result<()> {
        let (kind, faults) = faults::of(command, &self.cast)?;
        for fault in faults {
            let id = self.world.inject(fault)?;
            match fault {
                Fault::Crash { damage: Some(_), .. } => self.world.heal(id)?,
                _ => self.faults.push((kind, id)),
            }
        }
        Ok(())
    }

    fn run_until(&mut self, patience: Duration, is_done: impl Fn(&Theatre) -> bool) -> Result<()> {
        let deadline = self.world.now() + patience;
        while !is_done(self) && self.world.step(deadline)? {
            self.story.hear(&mut self.world);
        }
        Ok(())
    }

    fn await_ballot(&mut self, ends: [usize; 2]) -> Result<()> {
        let deadline = self.world.now() + 5 * SECOND;
        self.world.take_ballot();
        while self.world.take_ballot() != Some(ends) {
            if !self.world.step(deadline)? {
                return Err("no such ballot was sent".into());
            }
        }
        Ok(())
    }

    fn call(&mut self, name: String, client: usize, ask: Ask, patience: Duration) -> Result<()> {
        let call = self.world.ask(client, ask)?;
        self.story.follow(call, name);
        self.run_until(patience, |theatre| !theatre.world.calls()[call].is_open())
    }

    fn assign(&mut self, name: &str, intent: Intent) -> Result<()> {
        let (nodes, ask) = (self.cast.nodes(name)?, |node| Ask::Assign(Party::Node(node).addr(), intent));
        nodes.into_iter().try_for_each(|node| self.call(name.into(), 0, ask(node), SECOND))
    }

    fn hand_off(&mut self, ask: Ask, until: Option<StageName>, patience: Duration) -> Result<()> {
        let name = match ask {
            Ask::Split(prefix) => format!("split {}", story::bits(prefix)),
            _ => "merge".into(),
        };
        let (handoff, call) = (self.story.handoffs(), self.world.ask(0, ask)?);
        self.story.follow(call, name);
        let stage = until.map_or(Stage::Released, |stage| stage.0);
        self.run_until(patience, |theatre| theatre.story.has_reached(handoff, stage))?;
        // Followers hear of the last commit with the next heartbeat.
        if until.is_none() { self.run_until(SECOND / 10, |_| false) } else { Ok(()) }
    }

    fn accounts(&self, name: &str) -> Result<Vec<AccountId>> {
        Ok(self.accounts.get(name).ok_or(format!("no account is called {name}"))?.clone())
    }

    fn sent(&self, name: &str) -> Result<Instruction> {
        Ok(self.transfers.get(name).ok_or("no transfer has that name")?.clone())
    }

    fn transfer(&mut self, from: AccountId, to: AccountId, amount: u64, date: Timestamp) -> Result<Transfer> {
        self.last_id += 1;
        Ok(Transfer { id: TransferId::new(date, self.last_id), from, to, amount: amount.try_into()? })
    }

    fn open_accounts(&mut self, name: &str, under: Prefix, balance: u64, count: &Option<usize>) -> Result<()> {
        let ids = (self.last_id + 1..).map(AccountId::from).filter(|id| under.contains(id.key()));
        let accounts: Vec<AccountId> = ids.take(count.unwrap_or(1)).collect();
        for &account in &accounts {
            self.last_id = self.last_id.max(account.into());
            let funding =
                self.transfer(AccountId::reserve(self.currency), account, balance.max(1), self.world.callers_date())?;
            let funding = (balance > 0).then_some(Ask::Pay(funding, Wait::Settled));
            for ask in [Ask::Open(account, self.currency)].into_iter().chain(funding) {
                let call = self.world.ask(0, ask)?;
                self.run_until(SECOND, |theatre| !theatre.world.calls()[call].is_open())?;
            }
        }
        self.accounts.insert(name.into(), accounts);
        Ok(())
    }

    fn flood(
        &mut self,
        from: &str,
        to: &str,
        gaps: Vec<Duration>,
        oldest: Duration,
        patience: Duration,
        heals: bool,
    ) -> Result<String> {
        let pairs = self.accounts(from)?.into_iter().cycle().zip(self.accounts(to)?.into_iter().cycle());
        let count = gaps.len();
        let (first, open) = (self.world.calls().len(), self.world.open_calls());
        let (elections, refusals) = (self.story.elections, self.world.coverage()[Path::Overloaded]);
        let ages = (0..=10).cycle().map(|tenths| oldest * tenths / 10);
        for (((from, to), gap), age) in pairs.zip(gaps).zip(ages) {
            let transfer = self.transfer(from, to, 1, self.world.callers_date().minus(age))?;
            self.world.ask(0, Ask::Pay(transfer, Wait::Committed))?;
            self.run_until(gap, |_| false)?;
        }
        let deadline = self.world.now() + patience;
        if heals {
            self.run_until(patience, |theatre| theatre.world.handoffs().iter().all(|it| it.ended != Time::NEVER))?;
            std::mem::take(&mut self.faults).into_iter().try_for_each(|(_, fault)| self.world.heal(fault))?;
        }
        self.run_until(deadline.saturating_sub(self.world.now()), |theatre| theatre.world.open_calls() <= open)?;

        let is_committed = |call: &&sim::Call| matches!(call.reply, Some((_, client::Reply::Paid(Ok(_)))));
        let committed = self.world.calls()[first..].iter().filter(is_committed).count();
        let mut said = format!("flood: {committed} of {count} committed\n");
        if self.world.coverage()[Path::Overloaded] > refusals {
            said += "flood: some were told to try again\n";
            // New shards have elections of their own.
            if !self.world.shape().policy.autoscale {
                said += &format!("flood: {} elections\n", self.story.elections - elections);
            }
        }
        Ok(said)
    }
}

/// The pause after each call of a load that changes evenly.
fn gaps(rate: u32, rising_to: Option<u32>, length: Duration) -> Vec<Duration> {
    let [start, end] = [rate, rising_to.unwrap_or(rate)].map(f64::from);
    let count = (length.as_secs_f64() * (start + end) / 2.0) as u32;
    let rate = |done| (start * start + (end * end - start * start) * f64::from(done) / f64::from(count)).sqrt();
    (0..count).map(|done| SECOND / rate(done) as u32).collect()
}
