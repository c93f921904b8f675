//! Has the consumers' pages checked, and measures how late their events came.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use check::{Chain, FeedPage, History, Time, Verdict};
use rayon::prelude::*;

use super::{Followed, KeptPage, json};
use crate::histogram::Latencies;

#[derive(Clone, Copy)]
pub struct Circumstances {
    pub start: SystemTime,
    /// Between the consumers' machine and those of the other clients.
    pub clock_error: Duration,
    pub has_true_clocks: bool,
}

/// Returns each event's lag, from its `time` to its arrival. `history` gives the parts of the run's history afresh.
pub fn judge<H: Iterator<Item = History>>(
    consumers: &[Followed],
    circumstances: Circumstances,
    history: impl Fn() -> H + Sync,
    verdict: &mut Verdict,
) -> Result<Latencies> {
    let judge_one = |Followed { prefix, pages }: &Followed| {
        let mut lags = Latencies::default();
        for kept in pages {
            let arrival = circumstances.start + kept.answered.since(Time(0));
            for event in unpack(kept, circumstances).context("a page of the feed makes no sense")?.events {
                let date = SystemTime::UNIX_EPOCH + Duration::from_millis(event.at.0);
                lags.record(arrival.duration_since(date).unwrap_or_default());
            }
        }
        let chain = Chain {
            prefix: *prefix,
            starts_now: true,
            has_old_history: false,
            dates_may_step_back: !circumstances.has_true_clocks,
            ends_after_finals: false,
        };
        let pages = || pages.iter().flat_map(|kept| unpack(kept, circumstances));
        anyhow::Ok((lags, check::check_chain(chain, pages, history())))
    };
    let (lags, verdicts): (Vec<_>, Vec<_>) = consumers.par_iter().map(judge_one).collect::<Result<_>>()?;
    verdicts.into_iter().for_each(|own| verdict.absorb(own));
    Ok(Latencies::sum(&lags))
}

fn unpack(kept: &KeptPage, Circumstances { clock_error, .. }: Circumstances) -> Result<FeedPage> {
    let page = zstd::decode_all(&kept.compressed[..])?;
    let ending = json::ending(&page)?;
    Ok(FeedPage {
        asked: kept.asked.since(clock_error.into()).into(),
        // The drill's clock shows 0 until the load starts, and a change of which only a replay was answered may be from before that.
        answered: kept.answered.plus(clock_error).max(Time(1)),
        events: json::events(&page)?,
        complete_until: ending.complete_until.as_deref().map(json::time).transpose()?,
        caught_up: ending.caught_up,
    })
}
