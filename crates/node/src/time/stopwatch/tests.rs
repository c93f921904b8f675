//! Runs a stopwatch on a machine whose clocks suffer random faults.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

const TURN: Duration = Duration::from_millis(40);
const SPANS: [Duration; 4] =
    [Duration::from_millis(300), Duration::from_secs(2), Duration::from_secs(40), Duration::from_secs(3600)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Pause,
    Suspension,
    Leap,
    StepAhead,
    StepBack,
    Restart,
    Reboot,
    /// The wall clock is set while the node is down, but its machine is not.
    StepInRestart,
}

struct Machine {
    now: Now,
    stopwatch: Stopwatch,
    /// The time that has truly passed, while the node ran and while it was down.
    watched: Duration,
    down: Duration,
}

impl Machine {
    fn new() -> Machine {
        let now = Now { wall: Timestamp(1 << 40), boot: Some(0), ..Now::default() };
        Machine { now, stopwatch: Stopwatch::start(now, None, 1), watched: Duration::ZERO, down: Duration::ZERO }
    }

    fn advance_clocks(&mut self, span: Duration) {
        let Now { elapsed, wall, uptime, .. } = &mut self.now;
        (*elapsed, *wall, *uptime) = (*elapsed + span, wall.plus(span), *uptime + span);
    }

    fn turn(&mut self) {
        self.advance_clocks(TURN);
        self.watched += TURN;
        self.stopwatch.run(self.now, false);
    }

    fn suffer(&mut self, fault: Fault, span: Duration, entropy: u64) {
        let (logged, before) = (self.stopwatch.to_log(), self.now);
        self.advance_clocks(span);
        match fault {
            Fault::Pause | Fault::Leap | Fault::Restart => {}
            Fault::Suspension => self.now.elapsed = before.elapsed,
            Fault::StepAhead => self.now = Now { wall: self.now.wall, ..before },
            Fault::StepBack => self.now = Now { wall: before.wall.minus(span), ..before },
            Fault::Reboot => (self.now.uptime, self.now.boot) = (Duration::ZERO, before.boot.map(|boot| boot + 1)),
            Fault::StepInRestart => self.now.wall = self.now.wall.plus(span),
        }
        if matches!(fault, Fault::Restart | Fault::Reboot | Fault::StepInRestart) {
            (self.now.elapsed, self.down) = (Duration::ZERO, self.down + span);
            self.stopwatch = Stopwatch::start(self.now, Some(logged), entropy);
        } else {
            self.stopwatch.is_unlogged = false;
            self.stopwatch.run(self.now, false);
        }
    }
}

#[test]
fn no_fault_of_the_clocks_passes_for_time_and_each_is_noted() {
    use Fault::*;
    let faults = [Pause, Suspension, Leap, StepAhead, StepBack, Restart, Reboot, StepInRestart];
    for seed in 0..500 {
        let (rng, mut machine) = (&mut SmallRng::seed_from_u64(seed), Machine::new());
        for _ in 0..40 {
            (0..rng.random_range(1..20)).for_each(|_| machine.turn());
            let (fault, span) = (*faults.choose(rng).unwrap(), *SPANS.choose(rng).unwrap());
            let (before, wall, logged_wall) =
                (machine.stopwatch.reading(), machine.now.wall, machine.stopwatch.logged_wall);
            machine.suffer(fault, span, rng.random());
            let after = machine.stopwatch.reading();
            let story = format!("seed {seed}: {fault:?} of {span:?} took {before:?} to {after:?}");
            assert_eq!((after.watch, after.seen), (before.watch, millis(machine.watched)), "{story}");
            assert_eq!(after.stopped + after.off, millis(machine.down), "{story}");
            assert_eq!(after.off > before.off, fault == Reboot, "{story}");
            assert_eq!(after.stretch == before.stretch, matches!(fault, StepAhead | StepBack), "{story}");
            assert_eq!(after.unbroken, 0, "{story}");
            let is_mended = fault == StepAhead && wall < logged_wall && machine.now.wall >= logged_wall;
            let has_jumped = matches!(fault, Pause | Suspension | Leap | StepAhead) && !is_mended;
            assert_eq!(after.jumped - before.jumped, if has_jumped { millis(span) } else { 0 }, "{story}");
            assert_eq!(after.jumped_lately, after.jumped, "{story}");
            assert!(!has_jumped || after.jumped_to == machine.now.wall.0 as Millis, "{story}");
            assert!(machine.stopwatch.is_unlogged, "{story}");
        }
    }
}

#[test]
fn it_runs_by_the_slower_clock() {
    for (wall_ms, monotonic_ms) in [(10, 40), (40, 10)] {
        let mut machine = Machine::new();
        for _ in 0..1000 {
            machine.now.wall.0 += wall_ms;
            machine.now.elapsed += Duration::from_millis(monotonic_ms);
            machine.stopwatch.run(machine.now, false);
        }
        assert_eq!(machine.stopwatch.reading().seen, 10_000);
    }
}

#[test]
fn a_slow_start_belongs_to_the_outage() {
    let mut machine = Machine::new();
    machine.advance_clocks(SPANS[2]);
    machine.stopwatch.run(machine.now, true);
    let Reading { seen, stopped, jumped, .. } = machine.stopwatch.reading();
    assert_eq!((seen, stopped, jumped), (0, millis(SPANS[2]), 0));
}

/// Bug 2442.
#[test]
fn the_time_before_the_monotonic_clock_begins_belongs_to_the_outage() {
    for span in [60, 5000].map(Duration::from_millis) {
        let opened = Now { wall: Timestamp(1 << 40), ..Now::default() };
        let mut stopwatch = Stopwatch::start(opened, None, 0);
        stopwatch.run(Now { wall: opened.wall.plus(span), uptime: span, ..opened }, true);
        assert_eq!((stopwatch.reading().stopped, stopwatch.reading().jumped), (millis(span), 0));
    }
}
