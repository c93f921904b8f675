//! The report, for people.

use std::{
    cmp::Reverse,
    fmt::{self, Display, Formatter},
};

use indicatif::HumanCount;

use super::{BackedUp, FailedOver, Percentiles, Recovery, Report};

/// The p99 of each second is shown in rows of this many, unless that would take more than the most rows.
const SECONDS_IN_A_ROW: usize = 15;
const MAX_ROWS: usize = 20;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let protocol = match (self.http, self.routed) {
            (true, true) => ", over HTTP to the leaders",
            (true, false) => ", over HTTP",
            (false, _) => "",
        };
        writeln!(f, "\n{} (seed {}, scale {}{protocol})", self.name, self.seed, self.scale)?;
        self.story(f)?;
        self.series(f)?;
        self.figures(f)?;
        self.verdict(f)
    }
}

impl Report {
    fn story(&self, f: &mut Formatter<'_>) -> fmt::Result {
        heading(f, "Events", &self.events)?;
        for event in &self.events {
            let missed = if event.missed { "MISSED " } else { "" };
            writeln!(f, "  {:7.2} s  {missed}{}: {}", event.fired.unwrap_or(event.due), event.event, event.detail)?;
        }
        heading(f, "Leaders hit", &self.failovers)?;
        for FailedOver { at, prefixes, own_ms, others_ms, others_before_ms, .. } in &self.failovers {
            write!(f, "  {at:7.2} s  of {} shards, whose payers waited up to {:.0} ms; ", prefixes.len(), own_ms.max)?;
            writeln!(f, "the others' p99 went from {:.1} to {:.1} ms", others_before_ms.p99, others_ms.p99)?;
        }
        heading(f, "Recoveries", &self.recoveries)?;
        for Recovery { second, p99_before_ms, under_300_ms_after_s, within_twice_after_s, late_s } in &self.recoveries {
            let [tap, twice] = [under_300_ms_after_s, within_twice_after_s]
                .map(|after| after.map_or("at no time".into(), |seconds| format!("from {seconds} s on")));
            write!(f, "  {second:7} s  the p99 stayed under 300 ms {tap}, ")?;
            write!(f, "and within twice its {p99_before_ms:.1} ms {twice}; ")?;
            writeln!(f, "{late_s:.2} seconds' worth of commits took over 100 ms")?;
        }
        heading(f, "Backups", &self.backups)?;
        for BackedUp { name, at, seconds, during_ms, before_ms } in &self.backups {
            write!(f, "  {at:7.2} s  {name} took {seconds:.1} s; ")?;
            writeln!(f, "the p99 went from {:.1} to {:.1} ms", before_ms.p99, during_ms.p99)?;
        }
        heading(f, "Handoffs", &self.handoffs)?;
        for moved in &self.handoffs {
            let ending = match (moved.activated, moved.aborted) {
                (Some(activated), _) => format!("took {:.2} s", activated - moved.begun),
                (None, Some(aborted)) => format!("was aborted after {:.2} s", aborted - moved.begun),
                (None, None) => "never ended".into(),
            };
            let (kind, prefix, accounts) = (moved.kind, &moved.prefix, HumanCount(moved.accounts));
            write!(f, "  {:7.2} s  {kind}: moving {prefix}* ({accounts} accounts) {ending}; ", moved.begun)?;
            writeln!(f, "gap {:.1} ms, p99 {:.1} ms", moved.gap_ms, moved.commit_ms.p99)?;
        }
        heading(f, "Majorities lost", &self.majorities_lost)?;
        for lost in &self.majorities_lost {
            let span = lost.until.map_or("good".into(), |until| format!("{:.2} s", until - lost.from));
            writeln!(f, "  {:7.2} s  {}* for {span}", lost.from, lost.prefix)?;
        }
        Ok(())
    }

    fn series(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.series.len() > MAX_ROWS * SECONDS_IN_A_ROW {
            return Ok(());
        }
        writeln!(f, "\nCommit p99 of each second, in ms")?;
        for row in self.series.chunks(SECONDS_IN_A_ROW) {
            write!(f, "  {:7} s ", row[0].second)?;
            row.iter().try_for_each(|point| write!(f, "{:6.0}", point.p99_ms))?;
            writeln!(f)?;
        }
        Ok(())
    }

    fn figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{:<22}{:>9}{:>9}{:>9}{:>9}{:>13}", "Waits, in ms", "p50", "p99", "p99.9", "max", "count")?;
        for (name, Percentiles { p50, p99, p999, max, count }) in [
            ("commit", self.commit_ms),
            ("commit, fresh keys", self.fresh_ms),
            ("commit, late keys", self.late_ms),
            ("commit, while moving", self.handoff_ms),
            ("settle", self.settle_ms),
            ("read", self.read_ms),
            ("feed", self.feed_ms),
            ("generator's own lag", self.generator_lag_ms),
        ] {
            writeln!(f, "  {name:<20}{p50:9.2}{p99:9.2}{p999:9.2}{max:9.2}{:>13}", HumanCount(count).to_string())?;
        }
        let [offered, committed, rejected, unanswered] =
            [self.offered, self.committed, self.rejected, self.unanswered].map(HumanCount);
        writeln!(f, "\nTransfers  {offered}: {committed} committed, {rejected} rejected, {unanswered} unanswered")?;
        write!(f, "Worst      p99 in 10 s {:.1} ms, gap {:.1} ms, ", self.worst_window_p99_ms, self.longest_gap_ms)?;
        writeln!(
            f,
            "wait {:.1} ms, {:.0} in a million over 300 ms",
            self.longest_wait_ms, self.missed_taps_per_million
        )?;
        write!(f, "Shards     {} splits, {} merges; ", self.splits, self.merges)?;
        writeln!(f, "{} at the peak, {} at the end", self.shards_peak, self.shards_end)?;
        write!(f, "In use     {} node-seconds; ", self.node_seconds)?;
        writeln!(f, "{} nodes at the peak, {} at the end", self.nodes_peak, self.nodes_end)?;
        writeln!(f, "Audits     {} answered, {} not", self.audits, self.audits_unanswered)?;
        let cpu_time = |seconds: f64| {
            let each = seconds * 1e6 / self.generator_lag_ms.count.max(1) as f64;
            format!("{seconds:.1} s of CPU ({each:.1} µs an operation)")
        };
        if let Some((cpu, rss)) = self.server_cpu_s.zip(self.server_peak_rss_mb) {
            writeln!(f, "Nodes      {}, {rss} MiB at the peak", cpu_time(cpu))?;
        }
        writeln!(f, "Generator  {}", cpu_time(self.generator_cpu_s))?;
        if let Some(rate) = self.opened_per_s {
            writeln!(f, "Opening    {} accounts a second", HumanCount(rate as u64))?;
        }
        if let Some(requests) = self.store_requests {
            writeln!(f, "Store      a slow one, which got {} requests", HumanCount(requests))?;
        }
        let mut causes = Vec::from_iter(&self.slow_causes);
        causes.sort_by_key(|&(_, count)| Reverse(count));
        heading(f, "Slow moments that the nodes logged", &causes)?;
        causes.iter().try_for_each(|(cause, count)| writeln!(f, "  {count:7}  {cause}"))
    }

    fn verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        heading(f, "Violations", &self.violations)?;
        for violation in &self.violations {
            writeln!(f, "  {}: {}", violation.promise, violation.what)?;
            violation.operations.iter().try_for_each(|operation| writeln!(f, "      {operation}"))?;
        }
        writeln!(f, "\nPromises")?;
        for promise in &self.promises {
            match promise.violations {
                0 if !promise.exercised => writeln!(f, "  -       {} (not exercised)", promise.says)?,
                0 => writeln!(f, "  held    {}", promise.says)?,
                count => writeln!(f, "  BROKEN  {} ({count})", promise.says)?,
            }
        }
        let count = |count: usize, what: &str| (count > 0).then(|| format!("{count} {what}"));
        let broken = count(self.promises.iter().filter(|promise| !promise.held).count(), "promises broken");
        let unmet = self.expectations_unmet.iter().cloned();
        let reasons: Vec<_> =
            broken.into_iter().chain(count(self.events_missed.len(), "events missed")).chain(unmet).collect();
        if self.passed { write!(f, "\nPASSED") } else { write!(f, "\nFAILED: {}", reasons.join("; ")) }
    }
}

fn heading<T>(f: &mut Formatter<'_>, title: &str, rows: &[T]) -> fmt::Result {
    if rows.is_empty() { Ok(()) } else { writeln!(f, "\n{title}") }
}
