//! The same world with what a standby adds: second places, suspensions and switch-overs, and nodes that are cut off from some buckets.
//!
//! **Invariant:** besides those of the [whole simulation](super), a switch-over succeeds only if no lease of the old ledger has run since
//! it was drained. And the outage of either place costs no lease.

use wire::{ClusterConfig, Policy, TokenList, Waybill};

use super::*;
use crate::{HeldCut, LogCover, MAX_UNCOVERED, SecondPlace, SignOfLife, StandbyReport};

fn bucket_in(address: &str) -> String {
    address.trim_start_matches("s3://").trim_end_matches('/').into()
}

impl World {
    /// A second place needs a shipped log.
    async fn ship(&self, archive: &Archive) -> Result<(), Error> {
        let waybill = Waybill {
            format: Format::V6,
            number: 1,
            time: Timestamp(1),
            newest_cut: None,
            trails: BTreeMap::new(),
            cluster_config: ClusterConfig::new(ClusterId(archive.cluster()), 1, 1),
            policy: Policy::default(),
            tokens: TokenList::Here(Vec::new()),
        };
        archive.write_copied_waybill(&waybill).await
    }

    fn newest_source(&self) -> String {
        self.0.borrow().sources.last().unwrap().clone()
    }

    pub(super) async fn set_second(self, source: String, second: SecondPlace) -> Result<(), Error> {
        let archive = Archive::open(at(&source)).await?;
        self.ship(&archive).await?;
        Fence::find_original(&archive).await?.change(&FenceChange { second: Some(second), ..Default::default() }).await
    }

    async fn change_second(self) {
        let place = (draw(0..8) > 0).then(|| at(&format!("second-{}", self.name())));
        let change = self.clone().set_second(self.newest_source(), place.map_or(SecondPlace::None, SecondPlace::At));
        if let Some(Ok(())) = mortal(3_000, change).await {
            self.0.borrow_mut().changes += 1;
        }
    }

    async fn resume(self) {
        let resume = async {
            let mut fence = Fence::find_original(&Archive::open(at(&self.newest_source())).await?).await?;
            match (any_lease(), fence.state().lease.is_zero()) {
                (lease, true) => fence.call_off(Some(lease)).await,
                _ => fence.change(&FenceChange::default()).await,
            }
        };
        mortal(3_000, resume).await;
    }

    /// As `pennyrail standby switch` and the standby do. The storm's last one does not count towards the seeds' floor.
    async fn switch_over(self, is_counted: bool) {
        let (cluster, plan) = (self.name(), self.any_plan());
        let source = self.newest_source();
        let switch = async || {
            let source = Archive::open(at(&source)).await?;
            let mut fence = Fence::find_original(&source).await?;
            fence.drain().await?;
            let drained = Instant::now();
            // A later ledger may replace the new one, and serve, before a second attempt has ended.
            let old = BTreeSet::from_iter(self.0.borrow().ledgers.iter().map(|it| it.0).chain([source.cluster()]));
            // The last cut is taken now, and the backup written.
            sleep(up_to(10_000)).await;
            let succession = Succession {
                archive: at(&archive_of(cluster)),
                fence: &plan,
                cluster: ClusterId(cluster),
                replaces: Some(ClusterId(source.cluster())),
                stopped: &[],
                without_fence: false,
                longest_lease: None,
                drained_link: Some(fence.state().number),
            };
            let (_, revoked) =
                succession.take_over(&source, (BackupName(Timestamp(1)), Format::V6, Origin::Empty)).await?;
            anyhow::Ok((drained, old, revoked))
        };
        // Both attempts found the same cluster, as a standby's do.
        let switched = match mortal(60_000, switch()).await {
            None | Some(Err(_)) => mortal(60_000, switch()).await,
            switched => {
                self.0.borrow_mut().switches_at_once += u64::from(is_counted);
                switched
            }
        };
        if let Some(Ok((drained, old, revoked))) = switched {
            {
                let History { ledgers, broken, switches, .. } = &mut *self.0.borrow_mut();
                *broken = broken.or(ledgers
                    .iter()
                    .any(|(it, end)| old.contains(it) && *end > drained)
                    .then_some("a switch-over has lost payments"));
                *switches += u64::from(is_counted);
            }
            self.start_nodes(cluster, &plan, revoked);
        }
    }

    /// Cuts the serving ledger's nodes off from the first place of its fence, or from everything. Operators still reach both.
    async fn cut_off(self) {
        let Some(&(cluster, _)) = self.0.borrow().ledgers.last() else { return };
        let link = async { Archive::open(at(&archive_of(cluster))).await?.latest_link().await };
        let Ok(Some(link)) = link.await else { return };
        let second = link.second_address().filter(|_| draw(0..4) == 0);
        cloud(|it| it.cut_off.extend([link.address()].into_iter().chain(second).map(|it| (cluster, bucket_in(it)))));
    }

    /// For a while only the nodes reach the second place.
    async fn hide_second(self) {
        let link = async { Archive::open(at(&self.newest_source())).await?.latest_link().await };
        let Ok(Some(link)) = link.await else { return };
        let ways = Vec::from_iter(link.second_address().map(|address| (0, bucket_in(address))));
        cloud(|it| it.cut_off.extend(ways.clone()));
        sleep(up_to(90_000)).await;
        cloud(|it| it.cut_off.retain(|way| !ways.contains(way)));
    }

    async fn regional_storm(&self) {
        self.start_nodes(FOUNDER, &self.found().await, BTreeSet::new());
        self.clone().change_second().await;
        let (faults, pace) =
            ([0.0, 0.0, 0.002, 0.02][draw(0..4) as usize], [4_000, 15_000, 30_000][draw(0..3) as usize]);
        cloud(|it| it.faults = faults);
        let mut commands = Vec::new();
        while commands.len() < 16 {
            sleep(up_to(pace)).await;
            let world = self.clone();
            commands.push(match draw(0..17) {
                0..2 => spawn_local(futures_util::FutureExt::map(world.restore(draw(1..6)), drop)),
                2..5 => spawn_local(world.switch_over(true)),
                5..7 => spawn_local(world.resume()),
                7..10 => spawn_local(world.change_second()),
                10..12 => spawn_local(world.change_fence()),
                12..15 => spawn_local(world.cut_off()),
                15 => spawn_local(world.hide_second()),
                _ => spawn_local(async { cloud(|it| it.cut_off.clear()) }),
            });
        }
        // Every storm tries one, after whatever the other commands have left.
        sleep(up_to(40_000)).await;
        commands.push(spawn_local(self.clone().switch_over(false)));
        sleep(Duration::from_secs(60)).await;
        cloud(|it| it.faults = 0.0);
        futures_util::future::join_all(commands).await;
        cloud(|it| it.cut_off.clear());
        self.restore_in_the_calm().await;
    }
}

#[test]
#[ignore = "long"]
fn second_places_and_switch_overs_leave_one_ledger_and_lose_nothing() {
    let run = |seed| run_as(seed, async |world| world.regional_storm().await);
    let histories = run_seeds("0..1000", run);
    let [switches, at_once, from_second] = [0, 1, 2]
        .map(|at| histories.iter().map(|it| [it.switches, it.switches_at_once, it.second_leases][at]).sum::<u64>());
    assert!(histories.len() < 1000 || at_once > histories.len() as u64 * 43 / 100, "only {at_once} needed one attempt");
    println!("{switches} switch-overs, {at_once} at the first attempt, and {from_second} leases from second places");
    assert!(histories.len() < 100 || switches.min(from_second) > histories.len() as u64 / 2, "the seeds do too little");
}

#[test]
fn the_outage_of_either_place_costs_no_lease_though_the_lease_is_being_shortened() {
    for away in ["first", "second"] {
        simulate(0, async {
            let (world, lease) = (World::default(), Duration::from_secs(20));
            let plan = FencePlan { place: Some(at("first")), lease: Some(2 * lease) };
            let archive = plan.claim(at(&archive_of(FOUNDER)), ClusterId(FOUNDER)).await.unwrap();
            Fence::found(&archive, plan.place.as_ref(), 2 * lease, BTreeMap::new()).await.unwrap();
            world.clone().set_second(archive_of(FOUNDER), SecondPlace::At(at("second"))).await.unwrap();
            let change = FenceChange { lease: Some(lease), ..Default::default() };
            Fence::find_original(&archive).await.unwrap().change(&change).await.unwrap();
            // The nodes start during the outage.
            cloud(|it| it.hung.insert(away.into()));
            world.start_nodes(FOUNDER, &plan, BTreeSet::new());
            sleep(2 * HEAD_START).await;
            for second in 0..300 {
                let left =
                    world.0.borrow().ledgers.last().map(|(_, end)| end.saturating_duration_since(Instant::now()));
                assert!(left > Some(lease / 2), "without the {away} place, {left:?} is left after {second} s");
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
}

#[test]
fn a_fence_that_is_given_up_shuts_its_second_place_or_needs_the_word_that_it_is_gone() {
    for is_restored in [false, true] {
        simulate(0, async {
            let (world, lease) = (World::default(), Duration::from_secs(5));
            let plan = FencePlan { place: Some(at("first")), lease: Some(lease) };
            let archive = plan.claim(at(&archive_of(FOUNDER)), ClusterId(FOUNDER)).await.unwrap();
            Fence::found(&archive, plan.place.as_ref(), lease, BTreeMap::new()).await.unwrap();
            world.clone().set_second(archive_of(FOUNDER), SecondPlace::At(at("second"))).await.unwrap();
            world.start_nodes(FOUNDER, &plan, BTreeSet::new());
            sleep(lease).await;
            store::copy(&archive_of(FOUNDER), "copy").await.unwrap();
            cloud(|it| it.hung = ["first".into(), "second".into()].into());
            cloud(|it| it.cut_off.insert((FOUNDER, archive_of(FOUNDER))));
            let (copy, new) = (Archive::open(at("copy")).await.unwrap(), FencePlan::default());
            let succession = Succession {
                archive: at("new"),
                fence: &new,
                cluster: ClusterId(2),
                replaces: Some(ClusterId(FOUNDER)),
                stopped: &[],
                without_fence: true,
                longest_lease: Some(lease),
                drained_link: None,
            };
            let give_up = async || match is_restored {
                true => {
                    succession.take_over(&copy, (BackupName(Timestamp(1)), Format::V6, Origin::Empty)).await.map(drop)
                }
                false => Ok(Fence::recreate(&copy, &FenceChange::default(), lease).await.map(drop)?),
            };
            assert!(give_up().await.unwrap_err().to_string().contains("--second-place-gone"));
            cloud(|it| it.hung.remove("second"));
            give_up().await.unwrap();
            let given_up = Instant::now();
            sleep(20 * lease).await;
            assert!(world.0.borrow().ledgers[0].1 <= given_up + lease, "the old nodes have got another lease");
        });
    }
}

/// Bug 2053. Two nodes sign in turn, and one falls silent for most of the time.
#[test]
fn no_object_at_the_fence_gains_versions_without_end_and_the_latest_sign_is_found() {
    for max_versions in [u64::MAX, 20] {
        simulate(0, async {
            let world = World::default();
            world.found().await;
            world.set_second(archive_of(FOUNDER), SecondPlace::At(at("second"))).await.unwrap();
            cloud(|it| it.max_versions = max_versions);
            let (archive, mut lookouts) = (at(&archive_of(FOUNDER)), [Lookout::default(), Lookout::default()]);
            let bearings =
                Bearings { cluster: FOUNDER, archive, hint: None, is_restored: false, may_lack_fence: false };
            for round in 1..=3 * 720 {
                let lookout = &mut lookouts[usize::from(round % 1000 == 1)];
                lookout.look(&bearings).await.unwrap();
                let sign = SignOfLife { at: Timestamp(round), ..SignOfLife::default() };
                lookout.leave_sign(sign, Format::V7).await.unwrap();
                sleep(Duration::from_secs(5)).await;
                assert_eq!(lookout.fence().unwrap().sign_of_life().await.unwrap().at, sign.at);
                lookout.fence().unwrap().try_writes(&[]).await.unwrap();
            }
            let most = cloud(|it| it.writes.values().copied().max().unwrap());
            assert!(most < 2_000, "one name has got {most} versions in three hours");
        });
    }
}

#[test]
fn a_standbys_report_outlasts_a_limit_on_versions_and_keeps_its_name_for_earlier_programs() {
    simulate(0, async {
        World::default().found().await;
        let copy = Archive::open_or_begin_copy(at("copy"), &at(&archive_of(FOUNDER))).await.unwrap();
        let report = |version| StandbyReport { version, ..StandbyReport::default() };
        for version in 1..=1000 {
            copy.write_report(&report(version), Some(Format::V6)).await.unwrap();
        }
        assert_eq!(copy.read_note::<StandbyReport>("standby/status").await.unwrap(), report(1000));
        cloud(|it| it.max_versions = 10);
        for version in 1001..2000 {
            copy.write_report(&report(version), Some(Format::V7)).await.unwrap();
            assert_eq!(copy.report().await.unwrap(), report(version));
        }
        assert!(copy.is_standbys().await.unwrap() && copy.store.objects(&"standby".into()).await.unwrap().len() < 40);
    });
}

/// Bug 2376. The node has just started, and knows of no cut yet.
#[test]
fn a_sign_from_a_clock_that_was_ahead_is_replaced_once_that_is_mended() {
    simulate(0, async {
        let world = World::default();
        world.found().await;
        world.set_second(archive_of(FOUNDER), SecondPlace::At(at("second"))).await.unwrap();
        let (archive, mut lookout) = (at(&archive_of(FOUNDER)), Lookout::default());
        let bearings = Bearings { cluster: FOUNDER, archive, hint: None, is_restored: false, may_lack_fence: false };
        for (at, has_cover) in [(86_400_000, false), (5000, true), (10_000, true)] {
            let cover = has_cover.then_some(LogCover::new(2, Timestamp(at)));
            lookout.look(&bearings).await.unwrap();
            lookout.leave_sign(SignOfLife { at: Timestamp(at), cover, secrets: None }, Format::V7).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            let sign = lookout.fence().unwrap().sign_of_life().await.unwrap();
            let told = |cover: Option<LogCover>| cover.map(|it| (it.next_waybill, it.until));
            assert_eq!((sign.at, told(sign.cover)), (Timestamp(at), told(cover)));
        }
    });
}

/// A node signs every 5 s, and the standby holds waybill 9, of the first sign's date. Each sign has its date in seconds, the next waybill if
/// the log is kept up, and whether the node has restarted. Gives whether the standby then has a gap.
fn has_gap_after(signs: impl IntoIterator<Item = (u64, Option<u64>, bool)>) -> bool {
    let (date, mut has_gap) = (|seconds: u64| Timestamp(seconds * 1000), false);
    simulate(0, async {
        let world = World::default();
        world.found().await;
        world.set_second(archive_of(FOUNDER), SecondPlace::At(at("second"))).await.unwrap();
        let (archive, mut lookout) = (at(&archive_of(FOUNDER)), Lookout::default());
        let bearings = Bearings { cluster: FOUNDER, archive, hint: None, is_restored: false, may_lack_fence: false };
        for (seconds, next_waybill, has_restarted) in [(NOON, Some(10), false)].into_iter().chain(signs) {
            if has_restarted {
                lookout = Lookout::default();
            }
            let cover = next_waybill.map(|number| LogCover::new(number, date(seconds)));
            lookout.look(&bearings).await.unwrap();
            lookout.leave_sign(SignOfLife { at: date(seconds), cover, secrets: None }, Format::V7).await.unwrap();
            sleep(Duration::from_secs(5)).await;
        }
        let sign = lookout.fence().unwrap().sign_of_life().await.unwrap();
        let held = HeldCut { waybill: 9, began: date(NOON), ended: date(NOON), accounts: 1, shards: 1 };
        let said = sign.cover.filter(|it| it.next_waybill <= 10).map(|it| it.until);
        has_gap = sign.served_beyond(held, said.unwrap_or_default().max(held.began)) > MAX_UNCOVERED;
    });
    has_gap
}

const NOON: u64 = 43_200;
/// The clocks step back by so many seconds after the standby's cut.
const STEPS: [u64; 5] = [0, 10, 20, 30, 3600];

/// Bug 2377. A quiet ledger writes one waybill in 5 s.
#[test]
fn a_few_waybills_that_the_standby_lacks_are_a_gap_though_all_clocks_step_back() {
    for step in STEPS {
        assert!(has_gap_after((1..=6).map(|it| (NOON + 5 * it - step, Some(10 + it), false))), "a step of {step} s");
    }
    assert!(has_gap_after([(NOON - 3600, Some(12), true)]), "a restart");
    assert!(!has_gap_after((1..=2).map(|it| (NOON + 5 * it, Some(10 + it), false))));
}

/// Bug 2600. The last sign of a log that was kept up is dated after all later ones.
#[test]
fn a_log_that_has_stopped_is_a_gap_though_all_clocks_step_back() {
    for step in STEPS {
        let sign = |it: u64, next_waybill, has_restarted| (NOON + 5 * it - step, next_waybill, has_restarted);
        assert!(has_gap_after((1..=4).map(|it| sign(it, None, false))), "a step of {step} s");
        assert!(has_gap_after((1..=5).map(|it| sign(it, None, it == 5))), "a step of {step} s, and a restart");
        let idle = |it| sign(it, Some(10), false);
        assert!(has_gap_after((1..=2).map(idle).chain((3..=6).map(|it| sign(it, None, false)))), "{step} s, idle");
        assert!(!has_gap_after((1..=6).map(|it| sign(it, None, false)).chain((7..=8).map(idle))), "{step} s, mended");
    }
}

/// Its node has just started, and the step is as long as the gap.
#[test]
#[should_panic(expected = "the gap is hidden")]
fn known_bug_2600_a_gap_is_seen_though_a_node_restarts_after_a_step_back() {
    let signs = (1..=6).map(|it| (NOON + 5 * it - 30, Some(10 + it), it == 6));
    assert!(has_gap_after(signs), "the gap is hidden");
}

/// A node's first look takes three requests in turn, and is given up after the time of two.
#[test]
#[should_panic(expected = "no lease after")]
fn known_bug_1851_a_first_look_at_a_store_that_takes_ten_seconds_is_not_made_twice() {
    simulate(0, async {
        World::default().found().await;
        cloud(|it| it.delay = Duration::from_secs(10));
        let archive = at(&archive_of(FOUNDER));
        let bearings = Bearings { cluster: FOUNDER, archive, hint: None, is_restored: false, may_lack_fence: false };
        let (began, verdict) = (Instant::now(), Lookout::default().look(&bearings).await);
        assert!(matches!(verdict, Ok(Verdict::Lease(_))), "no lease after {:?}", began.elapsed());
    });
}
