//! One machine or zone is reverted, with its memory, while operators edit the policy and make and revoke tokens. One voter has been cut
//! off until then, and another is from then on. So the majority that is left may never have heard of what was confirmed.
//!
//! Nothing that was confirmed may be undone. And a token gets nothing that it asks for after its revocation was confirmed.

use std::{collections::BTreeMap, time::Duration};

use check::{Outage, Time};
use client::{Ask, Reply};
use ledger::{Key, Prefix};
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IteratorRandom, SliceRandom},
};
use wire::PolicyEdit;

use super::{
    Adversary, Report, conclude, contend,
    load::Load,
    orders::{Operators, judge_policy},
    pick, span,
};
use crate::{Call, Failure, Fault, FaultId, Parties, Party, Shape, World};

const TIMEOUT: Duration = Duration::from_secs(2);

/// A run that its twin repeats exactly, up to the moment of a snapshot.
struct Run {
    world: World,
    /// A payment since the snapshot would stop the shard, and so protect an order that is in no log. So half of the runs have none.
    load: Option<Load>,
    operators: Operators,
    admins: Admins,
    /// The first shard's voters: the one that lags, the one that is reverted, and the one that is then cut off.
    cast: [usize; 3],
    lag: FaultId,
}

pub fn simulate(rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let (seed, until_snapshot, until_revert) = (rng.random(), span(rng, 5, 3000), span(rng, 5, 4000));
    let at_snapshot = |verbosity| {
        let mut run = Run::begin(seed, until_snapshot + until_revert, verbosity)?;
        run.go_on(until_snapshot).map(|()| run)
    };
    let mut run = at_snapshot(verbosity)?;
    run.go_on(until_revert)?;

    let ([_, reverted, holder], zones) = (run.cast, run.world.shape().zones);
    isolate(&mut run.world, holder)?;
    for node in
        (0..run.world.shape().nodes).filter(|node| *node == reverted || zones > 0 && node % zones == reverted % zones)
    {
        run.world.revert_machine(node, at_snapshot(0)?.world)?;
        run.world.allow_for_revert(node);
        // A real node does not repeat its draws. One that does is the harder case for all but its new ids.
        if u64::is_multiple_of(seed, 2) {
            run.world.stir(node);
        }
    }
    run.world.heal(run.lag)?;
    run.go_on(span(rng, 1000, 6000))?;

    let world = &mut run.world;
    world.finish(vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }])?;
    judge_policy(world)?;
    run.admins.judge(world)?;
    conclude(world)
}

fn isolate(world: &mut World, node: usize) -> Result<FaultId, Failure> {
    let from = Parties::node(node);
    world.inject(Fault::Cut { from, to: Parties::NODES.without(from), both_ways: true })
}

impl Run {
    fn begin(seed: u64, until_revert: Duration, verbosity: u8) -> Result<Run, Failure> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (nodes, zones) = pick(rng, &[(3, 0), (3, 0), (4, 0), (6, 0), (6, 3)]);
        let mut world = World::new(Shape { zones, clients: 2, ..Shape::plain(nodes) }, rng.random(), verbosity)?;
        world.require_tokens();
        let load = Load::start(&mut world, SmallRng::from_rng(rng))?;
        let load = Some(load).filter(|_| rng.random());
        world.settle()?;
        if rng.random_ratio(1, 3) {
            world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle())?;
        }
        let votes = |node: &usize| world.replicas(*node).iter().any(|replica| replica.anchor == Key(0));
        let mut cast = Vec::from_iter(world.nodes().filter(votes));
        cast.shuffle(rng);
        let cast: [usize; 3] = cast.try_into().expect("the first shard does not have three replicas");

        let mut admins = Admins { rng: SmallRng::from_rng(rng), due: world.now(), tokens: 0, calls: Vec::new() };
        (0..4).try_for_each(|_| admins.make_token(0, &mut world).map(drop))?;
        world.run_for(TIMEOUT)?;
        let operators = Operators::new(&world, until_revert, SmallRng::from_rng(rng));
        Ok(Run { lag: isolate(&mut world, cast[0])?, world, load, operators, admins, cast })
    }

    fn go_on(&mut self, length: Duration) -> Result<(), Failure> {
        let (world, foes) = (&mut self.world, &mut (&mut self.admins, &mut self.operators));
        if let Some(load) = &mut self.load {
            return contend(world, load, foes, length);
        }
        let end = world.now() + length;
        while world.now() < end {
            world.step(foes.due().min(end))?;
            foes.act(world)?;
        }
        Ok(())
    }
}

/// They make and revoke tokens with the cluster's first, and use the others whether or not those are revoked.
struct Admins {
    rng: SmallRng,
    due: Duration,
    /// The number of the last token that was made.
    tokens: u8,
    calls: Vec<(usize, Deed)>,
}

/// What a call does with the token of this number.
#[derive(Clone, Copy)]
enum Deed {
    Makes(u8),
    Revokes(u8),
    Uses(u8),
}

impl Admins {
    fn make_token(&mut self, maker: u8, world: &mut World) -> Result<usize, Failure> {
        self.tokens += 1;
        let put = World::put_token(self.rng.random_range(0..world.shape().nodes), World::token(self.tokens, false));
        let call = world.ask_with_token(maker, 1, put, TIMEOUT)?;
        self.calls.push((call, Deed::Makes(self.tokens)));
        Ok(call)
    }

    /// A reverted machine's clock is reverted too, so it tells the routes as it would have at its snapshot.
    fn judge(&self, world: &World) -> Result<(), Failure> {
        let mut revoked = BTreeMap::new();
        for &(call, deed) in &self.calls {
            let Call { ask, start, reply: Some((end, reply)), .. } = &world.calls()[call] else { continue };
            let has_succeeded = matches!(
                reply,
                Reply::TokenPut(Ok(_))
                    | Reply::Status(Ok(_))
                    | Reply::Routes(Ok(_))
                    | Reply::Read(Ok(_))
                    | Reply::Done(Ok(()))
            );
            let lacks =
                |number, wanted: &[_]| world.nodes().any(|node| !wanted.contains(&world.is_revoked_at(node, number)));
            let problem = match deed {
                _ if !has_succeeded => None,
                Deed::Makes(number) => lacks(number, &[Some(false), Some(true)]).then_some("some node lacks its token"),
                Deed::Revokes(number) => {
                    revoked.entry(number).and_modify(|at| *at = *end.min(at)).or_insert(*end);
                    lacks(number, &[Some(true)]).then_some("some node takes its token")
                }
                Deed::Uses(number) => {
                    let from = revoked.get(&number).copied().unwrap_or(Duration::MAX);
                    (*start >= from).then_some("its token had been revoked")
                }
            };
            if let Some(problem) = problem {
                return Err(Failure::LostOrder(format!("call #{call}, {ask:?}, succeeded, and {problem}")));
            }
        }
        Ok(())
    }
}

impl Adversary for &mut Admins {
    fn due(&self) -> Duration {
        self.due
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        if world.now() < self.due {
            return Ok(());
        }
        self.due = world.now() + span(&mut self.rng, 20, 400);
        let (number, node) = (self.rng.random_range(1..=self.tokens), self.rng.random_range(0..world.shape().nodes));
        let (node, account) = (Some(Party::Node(node).addr()), self.rng.random_range(1..100).into());
        let call = match self.rng.random_range(0..8) {
            0 if self.tokens < u8::MAX => return self.make_token(0, world).map(drop),
            1 if self.tokens < u8::MAX => self.make_token(number, world)?,
            2 | 3 => {
                let count = self.rng.random_range(1..=world.shape().nodes);
                for node in world.nodes().choose_multiple(&mut self.rng, count) {
                    let put = World::put_token(node, World::token(number, true));
                    self.calls.push((world.ask_with_token(0, 1, put, TIMEOUT)?, Deed::Revokes(number)));
                }
                return Ok(());
            }
            _ => {
                let order = Ask::EditPolicy(Box::new(PolicyEdit { min_nodes: Some(3), ..PolicyEdit::default() }));
                let asks = [Ask::Status(node.clone()), Ask::Routes(node), Ask::Read(account), order];
                let ask = asks.into_iter().choose(&mut self.rng).expect("there is nothing to ask");
                world.ask_with_token(number, 1, ask, TIMEOUT)?
            }
        };
        self.calls.push((call, Deed::Uses(number)));
        Ok(())
    }
}
