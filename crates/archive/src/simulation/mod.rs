//! Runs the shipped looks, restores, moves and revocations against each other, on a paused clock and a [faulty store](store).
//! Any of them may crash between two requests. A seed replays exactly: `FENCE_SEEDS=57..58 cargo test -p archive simulation`.
//!
//! **Invariant:** two ledgers never hold leases at once, and none serves again after the next has. A node that gets a lease knows
//! every revocation that an earlier ledger has confirmed. And once the faults end, one more restore always leads to a lease.

mod late_writes;
mod standby;
pub(crate) mod store;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
    time::Duration,
};

use ledger::Timestamp;
use rand::Rng;
use tokio::{
    runtime::Builder,
    task::{LocalSet, spawn_local},
    time::{Instant, sleep, timeout},
};
use wire::{BackupName, ClusterId, Fingerprint, Format, Origin};

use self::store::cloud;
use crate::{
    Archive, Bearings, Error, Fence, FenceChange, FencePlan, Location, Lookout, Succession, Verdict,
    lookout::{FIRST_LOOK_TIMEOUT, HEAD_START},
};

/// Faults and rival commands go on for so long.
const STORM: Duration = Duration::from_secs(120);
/// It outlasts a look that has hung, and the longest lease.
const RECOVERY: Duration = Duration::from_secs(400);
const FOUNDER: u64 = 1;

#[derive(Default)]
struct History {
    names: u64,
    /// The archives that hold a backup, and the copies of those.
    sources: Vec<String>,
    /// The clusters in the order of their first leases, each with the end of its last.
    ledgers: Vec<(u64, Instant)>,
    /// With the cluster that confirmed each.
    revoked: BTreeMap<Fingerprint, u64>,
    changes: u64,
    switches: u64,
    switches_at_once: u64,
    second_leases: u64,
    requests: u64,
    /// The first invariant that was broken. A panic would end only its own task.
    broken: Option<&'static str>,
}

#[derive(Clone, Default)]
struct World(Rc<RefCell<History>>);

fn draw(range: Range<u64>) -> u64 {
    cloud(|it| it.rng.random_range(range))
}

fn up_to(millis: u64) -> Duration {
    Duration::from_millis(draw(0..millis))
}

fn any_lease() -> Duration {
    Duration::from_secs([2, 5, 30][draw(0..3) as usize])
}

fn at(bucket: &str) -> Location {
    Location::Bucket { endpoint: None, bucket: bucket.into(), prefix: String::new() }
}

fn archive_of(cluster: u64) -> String {
    format!("archive-{cluster}")
}

/// None if the process has crashed, which a third of them do while there are faults.
async fn mortal<T>(life_ms: u64, work: impl Future<Output = T>) -> Option<T> {
    let crashes = cloud(|it| it.faults > 0.0) && draw(0..3) == 0;
    if crashes { timeout(up_to(life_ms), work).await.ok() } else { Some(work.await) }
}

impl World {
    fn name(&self) -> u64 {
        let mut history = self.0.borrow_mut();
        history.names += 1;
        history.names
    }

    fn any_source(&self) -> String {
        let sources = &self.0.borrow().sources;
        sources[draw(0..sources.len() as u64) as usize].clone()
    }

    fn any_plan(&self) -> FencePlan {
        FencePlan { place: (draw(0..2) == 0).then(|| at(&format!("fence-{}", self.name()))), lease: Some(any_lease()) }
    }

    /// A node of `cluster` that knows these revocations has just been given a lease.
    fn judge(&self, cluster: u64, end: Instant, known: &BTreeSet<Fingerprint>) {
        let History { ledgers, revoked, sources, broken, .. } = &mut *self.0.borrow_mut();
        let mut require = |holds: bool, problem| *broken = broken.or((!holds).then_some(problem));
        match ledgers.last_mut() {
            Some((last, latest)) if *last == cluster => *latest = end.max(*latest),
            last => {
                require(last.is_none_or(|(_, end)| *end <= Instant::now()), "two ledgers hold leases at once");
                require(ledgers.iter().all(|(earlier, _)| *earlier != cluster), "a replaced ledger has got a lease");
                ledgers.push((cluster, end));
                sources.push(archive_of(cluster));
            }
        }
        require(revoked.iter().all(|(token, by)| *by == cluster || known.contains(token)), "a token has been revived");
    }

    fn start_nodes(&self, cluster: u64, plan: &FencePlan, revoked: BTreeSet<Fingerprint>) {
        for hint in [None, plan.place.clone()] {
            let (archive, is_restored) = (at(&archive_of(cluster)), cluster != FOUNDER);
            let bearings = Bearings { cluster, archive, hint, is_restored, may_lack_fence: false };
            let (world, revoked) = (self.clone(), revoked.clone());
            spawn_local(
                async move { while mortal(60_000, world.run_node(&bearings, revoked.clone())).await.is_none() {} },
            );
        }
    }

    async fn run_node(&self, bearings: &Bearings, mut known: BTreeSet<Fingerprint>) {
        let mut lookout = Lookout::default();
        loop {
            let since = Instant::now();
            let verdict = store::NODE_OF.scope(bearings.cluster, lookout.look(bearings)).await;
            self.0.borrow_mut().second_leases += u64::from(lookout.is_at_second_place());
            known.extend(lookout.take_revoked());
            match verdict {
                Ok(Verdict::Closed | Verdict::Halted) => return,
                Ok(Verdict::Lease(length)) if since + length > Instant::now() => {
                    self.judge(bearings.cluster, since + length, &known);
                    if let Some(fence) = lookout.fence().filter(|_| draw(0..12) == 0) {
                        spawn_local(self.clone().revoke(bearings.cluster, fence.patient()));
                    }
                }
                _ => {}
            }
            sleep(up_to(3_000)).await;
        }
    }

    async fn revoke(self, cluster: u64, mut fence: Fence) {
        let mut token = Fingerprint([0; 32]);
        token.0[..8].copy_from_slice(&self.name().to_be_bytes());
        sleep(up_to(2_000)).await;
        if fence.keep_revocations(&[token]).await.is_ok_and(|kept| kept.contains(&token)) {
            self.0.borrow_mut().revoked.insert(token, cluster);
        }
    }

    /// As `pennyrail fence` does, or now and then a salvage.
    async fn change_fence(self) {
        let (FencePlan { place, lease }, halts) = (self.any_plan(), draw(0..12) == 0);
        let change = async {
            let mut fence = Fence::find_original(&Archive::open(at(&self.any_source())).await?).await?;
            if halts { fence.halt().await } else { fence.change(&FenceChange { lease, place, second: None }).await }
        };
        if let Some(Ok::<_, Error>(())) = mortal(3_000, change).await {
            self.0.borrow_mut().changes += 1;
        }
    }

    /// Runs the same command again after a failure, or the one that the error advises. Gives the new cluster.
    async fn restore(self, attempts: u64) -> Result<u64, String> {
        let (source, mut failure) = (at(&self.any_source()), String::new());
        let (mut cluster, mut plan, mut replaced) = (self.name(), self.any_plan(), FOUNDER);
        for _ in 0..attempts {
            let succession = Succession {
                archive: at(&archive_of(cluster)),
                fence: &plan,
                cluster: ClusterId(cluster),
                replaces: Some(ClusterId(replaced)),
                stopped: &[],
                without_fence: false,
                longest_lease: None,
                drained_link: None,
            };
            let take_over = async {
                let source = Archive::open(source.clone()).await?;
                succession.take_over(&source, (BackupName(Timestamp(1)), Format::V6, Origin::Empty)).await
            };
            match mortal(4_000, take_over).await {
                Some(Ok((_, revoked))) => {
                    self.start_nodes(cluster, &plan, revoked);
                    return Ok(cluster);
                }
                Some(Err(error)) => failure = format!("{error:#}"),
                None => continue,
            }
            if let Some((_, holder)) = failure.split_once("give --replace ") {
                (cluster, plan, replaced) = (self.name(), self.any_plan(), u64::from_str_radix(holder, 16).unwrap());
            }
        }
        Err(failure)
    }

    async fn found(&self) -> FencePlan {
        let plan = self.any_plan();
        // No replacement may get the founder's id.
        self.name();
        let archive = plan.claim(at(&archive_of(FOUNDER)), ClusterId(FOUNDER)).await.unwrap();
        Fence::found(&archive, plan.place.as_ref(), any_lease(), BTreeMap::new()).await.unwrap();
        self.0.borrow_mut().sources.push(archive_of(FOUNDER));
        plan
    }

    async fn storm(&self) {
        self.start_nodes(FOUNDER, &self.found().await, BTreeSet::new());
        let (faults, pace) =
            ([0.0, 0.002, 0.01, 0.03][draw(0..4) as usize], [1_000, 8_000, 20_000][draw(0..3) as usize]);
        cloud(|it| it.faults = faults);
        let (began, mut commands) = (Instant::now(), Vec::new());
        while began.elapsed() < STORM && commands.len() < 24 {
            sleep(up_to(pace)).await;
            match draw(0..10) {
                0..3 => {
                    commands.push(spawn_local(futures_util::FutureExt::map(self.clone().restore(draw(1..6)), drop)))
                }
                3..8 => commands.push(spawn_local(self.clone().change_fence())),
                8 => {
                    let copy = format!("copy-{}", self.name());
                    store::copy(&self.any_source(), &copy).await.unwrap();
                    self.0.borrow_mut().sources.push(copy);
                }
                _ => {
                    let bucket = self.any_source();
                    cloud(|it| it.hung.remove(&bucket) || it.hung.insert(bucket));
                }
            }
        }
        cloud(|it| (it.faults, it.hung) = (0.0, BTreeSet::new()));
        futures_util::future::join_all(commands).await;
        self.restore_in_the_calm().await;
    }

    async fn restore_in_the_calm(&self) {
        sleep(Duration::from_secs(60)).await;
        let last = self.clone().restore(8).await.unwrap_or_else(|why| panic!("no restore succeeds: {why}"));
        let (began, serves) = (Instant::now(), || self.0.borrow().ledgers.last().is_some_and(|it| it.0 == last));
        while !serves() {
            assert!(began.elapsed() < RECOVERY, "the last replacement gets no lease");
            sleep(Duration::from_secs(1)).await;
        }
    }
}

fn simulate<T>(seed: u64, story: impl Future<Output = T>) -> T {
    store::begin(seed);
    let mut runtime = Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, story)
}

/// Fails with the seed.
fn run_as(seed: u64, story: impl AsyncFnOnce(&World) + Send + 'static) -> Result<History, u64> {
    let run = move || {
        let world = World::default();
        simulate(seed, story(&world));
        let history = History { requests: cloud(|it| it.requests), ..world.0.take() };
        assert_eq!(history.broken, None);
        history
    };
    std::thread::Builder::new().name(format!("seed {seed}")).spawn(run).unwrap().join().map_err(|_| seed)
}

fn run(seed: u64) -> Result<History, u64> {
    run_as(seed, async |world| world.storm().await)
}

fn run_seeds(usual: &str, run: impl Fn(u64) -> Result<History, u64>) -> Vec<History> {
    let seeds = std::env::var("FENCE_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("FENCE_SEEDS is not a range, such as 0..1000");
    let results = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).map(run));
    let failed = Vec::from_iter(results.iter().filter_map(|it| it.as_ref().err()));
    assert!(failed.is_empty(), "these seeds have failed: {failed:?}");
    results.into_iter().flatten().collect()
}

/// The numbers of ledgers, changes, revocations and requests.
fn figures(history: &History) -> [u64; 4] {
    [history.ledgers.len() as u64, history.changes, history.revoked.len() as u64, history.requests]
}

#[test]
fn rival_restores_and_moves_leave_one_ledger_and_revive_no_token() {
    let results = run_seeds("0..200", run);
    let totals = [0, 1, 2, 3].map(|figure| results.iter().map(|it| figures(it)[figure]).sum::<u64>());
    println!("ledgers, changes, revocations and requests: {totals:?}");
    assert!(
        results.len() < 100 || totals.iter().all(|&total| total > 2 * results.len() as u64),
        "the seeds do too little"
    );
}

#[test]
fn a_seed_replays_exactly() {
    (0..8).for_each(|seed| assert_eq!(run(seed).as_ref().map(figures), run(seed).as_ref().map(figures)));
}

#[test]
fn three_ways_to_the_fence_that_hang_cost_one_wait() {
    simulate(0, async {
        World::default().found().await;
        let (archive, mut lookout) = (at(&archive_of(FOUNDER)), Lookout::default());
        let hint = Some(archive.clone());
        let bearings = Bearings { cluster: FOUNDER, archive, hint, is_restored: false, may_lack_fence: false };
        assert!(matches!(lookout.look(&bearings).await, Ok(Verdict::Lease(_))));
        cloud(|it| it.hung = [archive_of(FOUNDER), "fence-1".into()].into());
        let began = Instant::now();
        assert!(matches!(lookout.look(&bearings).await, Err(Error::TimedOut(_))));
        assert!(began.elapsed() <= FIRST_LOOK_TIMEOUT + 2 * HEAD_START, "the look took {:?}", began.elapsed());
    });
}
