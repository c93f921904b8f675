//! Kills a standby's commands at each of their writes in turn, and lets those writes arrive late.
//!
//! **Invariant:** besides those of the [whole simulation](super), a command that has been called off changes nothing later.

use ledger::{Contents, Day, FileId, Key, Link};

use super::{
    store::{deliver_late_writes, killed_at},
    *,
};
use crate::{Mirror, Orders, SecondPlace, StandbyOrder, StandbyReport};

const LEASE: Duration = Duration::from_secs(20);
const SUCCESSOR: u64 = 2;

fn plan(place: &str) -> FencePlan {
    FencePlan { place: Some(at(place)), lease: Some(LEASE) }
}

async fn old_fence() -> Result<Fence, Error> {
    Fence::find_original(&Archive::open(at(&archive_of(FOUNDER))).await?).await
}

/// Every attempt founds the same cluster, as a standby's do, and those of one `init`. Gives the wait.
async fn take_over(drained_link: Option<u64>) -> anyhow::Result<Duration> {
    let succession = Succession {
        archive: at(&archive_of(SUCCESSOR)),
        fence: &plan("new"),
        cluster: ClusterId(SUCCESSOR),
        replaces: Some(ClusterId(FOUNDER)),
        stopped: &[],
        without_fence: false,
        longest_lease: None,
        drained_link,
    };
    let source = Archive::open(at(&archive_of(FOUNDER))).await?;
    Ok(succession.take_over(&source, (BackupName(Timestamp(1)), Format::V6, Origin::Empty)).await?.0)
}

async fn switch_over() -> anyhow::Result<Duration> {
    let mut fence = old_fence().await?;
    fence.drain().await?;
    take_over(Some(fence.state().number)).await
}

impl World {
    async fn start_primary(&self, has_second_place: bool) {
        let archive = plan("first").claim(at(&archive_of(FOUNDER)), ClusterId(FOUNDER)).await.unwrap();
        Fence::found(&archive, Some(&at("first")), LEASE, BTreeMap::new()).await.unwrap();
        if has_second_place {
            self.clone().set_second(archive_of(FOUNDER), SecondPlace::At(at("second"))).await.unwrap();
        }
        self.start_nodes(FOUNDER, &plan("first"), BTreeSet::new());
    }

    async fn with_copy_of_primary(has_second_place: bool, place: &str) -> World {
        let world = World::default();
        world.start_primary(has_second_place).await;
        store::copy(&archive_of(FOUNDER), place).await.unwrap();
        world
    }

    fn serving(&self) -> Option<u64> {
        self.0.borrow().ledgers.last().filter(|(_, end)| *end > Instant::now()).map(|(cluster, _)| *cluster)
    }
}

/// Runs the story with each number of writes, until it says that its command has made fewer.
fn at_each_write(story: impl AsyncFn(&World, u64) -> bool) {
    for writes in 0.. {
        let world = World::default();
        let was_killed = simulate(0, story(&world, writes));
        assert_eq!(world.0.borrow().broken, None, "after a kill at write {writes}");
        if !was_killed {
            return assert!(writes > 10, "the command has made only {writes} writes");
        }
    }
}

#[test]
fn no_late_write_of_an_earlier_attempt_shortens_the_wait() {
    // A promotion has begun the new fence, and has been interrupted. The switch-over that follows needs no wait.
    at_each_write(async |world, writes| {
        world.start_primary(false).await;
        let new = plan("new").claim(at(&archive_of(SUCCESSOR)), ClusterId(SUCCESSOR)).await.unwrap();
        Fence::found(&new, Some(&at("new")), LEASE, [(FOUNDER, LEASE)].into()).await.unwrap();
        let wait = killed_at(writes, switch_over()).await.map(Result::unwrap);
        assert!(wait.is_none_or(|wait| wait.is_zero()), "a switch-over waits for {wait:?}");
        _ = old_fence().await.unwrap().call_off(Some(LEASE)).await;
        sleep(Duration::from_secs(5)).await;
        take_over(None).await.unwrap();
        deliver_late_writes().await;
        world.start_nodes(SUCCESSOR, &plan("new"), BTreeSet::new());
        sleep(2 * LEASE).await;
        assert_eq!(world.serving(), Some(SUCCESSOR));
        wait.is_none()
    });
}

#[test]
fn a_command_that_is_called_off_stops_nothing_later() {
    for (is_planned, has_second_place) in [(false, false), (false, true), (true, false), (true, true)] {
        at_each_write(async |world, writes| {
            world.start_primary(has_second_place).await;
            let command = async { if is_planned { switch_over().await } else { take_over(None).await } };
            let was_killed = killed_at(writes, command).await.map(Result::unwrap).is_none();
            let called_off = old_fence().await.unwrap().call_off(is_planned.then_some(LEASE)).await;
            deliver_late_writes().await;
            sleep(2 * LEASE).await;
            match called_off {
                Ok(()) => assert_eq!(world.serving(), Some(FOUNDER), "after a kill at write {writes}"),
                Err(error) => assert!(matches!(error, Error::Fenced(_)), "{error}"),
            }
            was_killed
        });
    }
}

#[test]
fn a_suspension_is_called_off_without_the_second_place_or_the_copy() {
    simulate(0, async {
        let world = World::with_copy_of_primary(true, "copy").await;
        let mut fence = Fence::find_original(&Archive::open(at("copy")).await.unwrap()).await.unwrap();
        fence.drain().await.unwrap();
        cloud(|it| it.hung = ["second".into(), "copy".into()].into());
        timeout(LEASE, fence.call_off(Some(LEASE))).await.expect("it has waited for them").unwrap();
        sleep(LEASE).await;
        assert_eq!(world.serving(), Some(FOUNDER));
    });
}

#[test]
fn an_order_that_arrives_late_does_not_stand() {
    at_each_write(async |_, writes| {
        let copy = plan("copy").claim(at("copy"), ClusterId(FOUNDER)).await.unwrap();
        let orders = RefCell::new(Orders::default());
        let standby = async {
            for look in 0.. {
                if look % 4 == 0 {
                    let report = orders.borrow_mut().stamp(StandbyReport::default());
                    copy.write_report(&report, Some(wire::Format::V7)).await.unwrap();
                }
                let order = copy.order().await.unwrap();
                orders.borrow_mut().take(order);
                sleep(Duration::from_millis(250)).await;
            }
        };
        let command = async {
            let order = StandbyOrder::after(&StandbyReport::default());
            for renewal in 0..30 {
                copy.renew_order(order).await.unwrap();
                assert!(renewal < 4 || orders.borrow().is_fresh(), "the order of a command that runs does not stand");
                sleep(Duration::from_millis(250)).await;
            }
        };
        let operator = async {
            let was_killed = killed_at(writes, command).await.is_none();
            sleep(Duration::from_secs(5)).await;
            deliver_late_writes().await;
            for _ in 0..100 {
                assert!(!orders.borrow().is_fresh(), "after a kill at write {writes}, a late order stands");
                sleep(Duration::from_millis(100)).await;
            }
            assert!(orders.borrow().is_idle());
            was_killed
        };
        tokio::select! { biased; was_killed = operator => was_killed, () = standby => unreachable!() }
    });
}

/// A chain of files, each of which has a fork that leads to the one before it. Gives a link to the last.
async fn write_history(archive: &Archive, files: u64) -> Link {
    let link = |number| Link {
        file: FileId::new(Day::of(Timestamp(1 << 41)), number << 32),
        level: (number > 1).into(),
        start: 0,
        dates: None,
        times: None,
    };
    for number in 1..=files {
        let forks = BTreeMap::from_iter((number > 1).then(|| (Key(0), vec![link(number - 1)])));
        let file = crate::file::encode(link(number).file, Contents { forks, ..Contents::default() });
        archive.store.create(&crate::path(link(number).file), file).await.unwrap();
    }
    link(files)
}

/// As a standby does, it resumes after each failure.
async fn copy_history(last: Link) {
    let attempt = async || {
        let (primary, copy) = (Archive::open(at("primary")).await?, Archive::open(at("copy")).await?);
        Mirror::resume(primary, copy, |_, _| Ok(())).await?.copy_history([last.file].into()).await
    };
    while attempt().await.is_err() {}
}

async fn holes(last: Link) -> BTreeSet<FileId> {
    Archive::open(at("copy")).await.unwrap().unreadable_files(vec![(Key(0), last)]).await.unwrap()
}

async fn begin_copy() -> Link {
    plan("copy").claim(at("copy"), ClusterId(FOUNDER)).await.unwrap();
    write_history(&plan("primary").claim(at("primary"), ClusterId(FOUNDER)).await.unwrap(), 12).await
}

#[test]
fn no_late_write_leaves_a_hole_in_the_copys_history() {
    for second_run in [3, 8] {
        at_each_write(async |_, writes| {
            let last = begin_copy().await;
            let was_killed = killed_at(writes, copy_history(last)).await.is_none();
            killed_at(second_run, copy_history(last)).await;
            deliver_late_writes().await;
            copy_history(last).await;
            assert_eq!(holes(last).await, BTreeSet::new(), "after a kill at write {writes}");
            was_killed
        });
    }
}

#[test]
fn a_twin_that_is_stopped_leaves_no_hole_in_the_copys_history() {
    at_each_write(async |_, writes| {
        let last = begin_copy().await;
        let (primary, copy) = (Archive::open(at("primary")).await.unwrap(), Archive::open(at("copy")).await.unwrap());
        let mut slower = Mirror::resume(primary, copy, |_, _| Ok(())).await.unwrap();
        let was_killed = killed_at(writes, copy_history(last)).await.is_none();
        if slower.copy_history([last.file].into()).await.is_err() {
            copy_history(last).await;
        }
        assert_eq!(holes(last).await, BTreeSet::new(), "after a kill at write {writes}");
        was_killed
    });
}

#[test]
fn a_rehearsal_knows_what_was_revoked_after_a_promotion() {
    simulate(0, async {
        // A promotion fences a copy, and leaves the primary's archive as it is.
        let _world = World::with_copy_of_primary(false, "primary").await;
        take_over(None).await.unwrap();
        let (new, token) = (Archive::open(at(&archive_of(SUCCESSOR))).await.unwrap(), Fingerprint([7; 32]));
        Fence::find(&new).await.unwrap().keep_revocations(&[token]).await.unwrap();
        let revoked = Archive::open(at("primary")).await.unwrap().revocations().await.unwrap();
        assert_eq!(revoked, [token].into());
    });
}

#[test]
fn an_order_of_the_last_release_stands_only_while_its_count_keeps_rising() {
    simulate(0, async {
        let (mut orders, order) = (Orders::default(), StandbyOrder::after(&StandbyReport::default()));
        let mut read = async |beat| {
            orders.stamp(StandbyReport::default());
            orders.take(Some(StandbyOrder { beat, ..order }));
            sleep(Duration::from_secs(1)).await;
            orders.is_fresh()
        };
        let mut fresh = String::new();
        // It runs, and is killed. Its last write then arrives late, and so do copies of earlier ones.
        for beat in [1, 2, 3, 4, 5, 5, 5, 5, 5, 5, 5, 6, 2, 3, 4, 5, 6] {
            fresh.push(if read(beat).await { 'y' } else { '-' });
        }
        assert_eq!(fresh, "---yyyyy---------");
    });
}

/// Bugs 1158 and 2144. The time is simulated, so this counts the requests that go in turn. Each takes 40 ms on average.
#[test]
fn thousands_of_revocations_add_few_requests_in_turn_to_a_switch_over() {
    simulate(0, async {
        World::default().start_primary(false).await;
        let token = |number: u32| Fingerprint(std::array::from_fn(|place| number.to_be_bytes()[place % 4]));
        let revoked = Vec::from_iter((0..3000).map(token));
        let began = Instant::now();
        old_fence().await.unwrap().keep_revocations(&revoked).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(20), "revoking them took {:?}", began.elapsed());
        let began = Instant::now();
        take_over(None).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(10), "it took {:?}", began.elapsed());
        let new = Fence::find(&Archive::open(at(&archive_of(SUCCESSOR))).await.unwrap()).await.unwrap();
        assert!(new.place().own_revocations().await.unwrap().is_superset(&revoked.into_iter().collect()));
    });
}

/// Bug 2431. The copy must stop at the cut before, and not go on to one that lacks the file.
#[test]
fn a_file_that_goes_a_moment_before_the_rest_of_its_archive_is_not_passed_over() {
    simulate(0, async {
        let last = begin_copy().await;
        let open = async |place| Archive::open(at(place)).await.unwrap();
        let mut mirror = Mirror::resume(open("primary").await, open("copy").await, |_, _| Ok(())).await.unwrap();
        let primary = open("primary").await.store;
        primary.delete(&crate::path(last.file)).await.unwrap();
        let delete_the_rest = async {
            sleep(Duration::from_secs(1)).await;
            primary.delete(&crate::OWNER.into()).await.unwrap()
        };
        assert!(tokio::join!(mirror.copy_history([last.file].into()), delete_the_rest).0.is_err());
    });
}
