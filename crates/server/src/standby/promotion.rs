//! Makes the ledger in memory a backup, and replaces the primary with that.
//!
//! **Invariant:** the fence is closed only once that backup is durable, and only while an order stands. In a planned switch-over, the
//! cut's round began after the last lease had ended, and the link that says so is the one that is closed.

use std::time::{Duration, Instant};

use anyhow::Result;
use archive::{Error, Fence, Promotion, StandbyOrder, StandbyStage};
use ledger::Timestamp;
use tokio::time::{sleep, timeout};

use super::{Held, MAX_WAIT, RETRY_INTERVAL, Standby, TICK, TWIN, now, soon, wait_for_leases};
use crate::restore::{AuditedBackup, Successor};

/// A suspended cluster ships its last cut within seconds, unless a shard is down. Payments wait meanwhile.
const LAST_CUT_TIMEOUT: Duration = Duration::from_secs(15);
/// After so many failures with the fence in reach, the fault is this machine's, and the process ends.
const MAX_FOUNDINGS: u32 = 6;
/// A backup is written afresh if the primary serves on, and the fence has not been closed within this time. That takes some seconds.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(20);

/// Why a promotion has not ended.
enum Halt {
    /// The standby follows on.
    Refused(String),
    /// It begins again, from a later cut.
    Stale,
    Failed(anyhow::Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Halt {
        Halt::Refused(error.to_string())
    }
}

impl Standby<'_> {
    /// Says whether the folder has been founded. With no order, it finishes what has closed the fence.
    pub(super) async fn promote(&self, order: Option<StandbyOrder>, held: &mut Held) -> Result<bool> {
        let (stage, result) = match self.take_over(order, held).await {
            Ok(()) => (StandbyStage::Promoted, Ok(true)),
            Err(Halt::Refused(why)) => {
                tracing::warn!(event = "promotion_refused", "the standby follows on: {why}");
                self.found.borrow_mut().report.promotion = None;
                sleep(RETRY_INTERVAL).await;
                (StandbyStage::Refused { order: order.map_or(0, |it| it.id), why }, Ok(false))
            }
            Err(Halt::Stale) => {
                self.found.borrow_mut().report.promotion = None;
                (StandbyStage::Promoting("replaying the log again, since the primary has served on".into()), Ok(false))
            }
            Err(Halt::Failed(error)) => return Err(error),
        };
        let report = &mut self.found.borrow_mut().report;
        (report.stage, report.held) = (stage, report.held.filter(|_| held.at.is_some()));
        result
    }

    fn show(&self, doing: String) {
        let stage = StandbyStage::Promoting(doing.clone());
        if std::mem::replace(&mut self.found.borrow_mut().report.stage, stage.clone()) != stage {
            tracing::info!(event = "promotion", "promoting: {doing}");
        }
    }

    async fn take_over(&self, order: Option<StandbyOrder>, held: &mut Held) -> Result<(), Halt> {
        let drained_link = order.and_then(|it| it.drained_link);
        self.show("checking the fence".into());
        let fence = self.await_places(order, held).await?;
        let twin = self.found.borrow().troubles.get(TWIN).and_then(|it| it.first().cloned());
        if let Some(trouble) = twin.filter(|_| !self.found.borrow().has_closed_fence) {
            return Err(Halt::Refused(trouble));
        }
        let is_lossless = drained_link.is_some() && !self.found.borrow().has_closed_fence;
        if is_lossless {
            self.await_last_cut(&fence, held).await?;
        }
        self.catch_up(held).await;
        // The command has judged by a report, which may be from before the fence was in reach.
        let may_lose = is_lossless || self.found.borrow().has_closed_fence || order.is_some_and(|it| it.despite_gap);
        if !may_lose && let Some(why) = self.may_lose_much(&fence).await? {
            return Err(Halt::Refused(format!(
                "{why}. See `pennyrail standby status`, and to lose that, give --despite-gap"
            )));
        }
        let Held { replay, at: Some(waybill) } = std::mem::take(held) else {
            return Err(Halt::Refused("the standby has no whole cut yet".into()));
        };
        self.show("writing the ledger as a backup".into());
        let mut rolled = replay.finish(&self.copy, waybill).await?;
        let (cut_began, totals, (outlines, links)) =
            (rolled.cut.began, rolled.ledger.totals().into(), rolled.outline());
        let name = rolled.write(&self.copy, &|_, _, _| ()).await?;
        let backup = AuditedBackup { manifest: self.copy.manifest(name).await?, outlines, totals, links };

        let successor = Successor { drained_link, ..self.successor };
        let archive = successor.archive.address(Some(successor.cluster));
        let archive = archive.ok_or_else(|| Halt::Refused("the new archive has no address".into()))?;
        let (cluster, lost_from) = (successor.cluster.0, Some(cut_began).filter(|_| !is_lossless));
        let promotion = Promotion { cluster, archive, backup: name.to_string(), lost_from };
        self.found.borrow_mut().report.promotion = Some(promotion);
        self.write_report().await?;
        let (written, mut failures) = (Instant::now(), 0);
        let is_stale = || {
            let found = self.found.borrow();
            let has_served = found.sign.at.max(found.log_end.unwrap_or_default().1) > cut_began.plus(CLOSING_TIMEOUT);
            !may_lose && !found.has_closed_fence && written.elapsed() > CLOSING_TIMEOUT && has_served
        };
        loop {
            self.await_places(order, &mut Held::default()).await?;
            if is_stale() {
                return Err(Halt::Stale);
            }
            self.show("closing the fence".into());
            // A restore may stop after any request. The next look at the fence shows how far it had got.
            let doubt = async {
                while !self.has_lapsed(order) && !is_stale() {
                    sleep(TICK).await;
                }
            };
            let error = tokio::select! {
                founded = successor.found(&self.copy, backup.clone()) => match founded {
                    Ok(_) => break,
                    Err(error) => error,
                },
                () = doubt => continue,
            };
            failures += 1;
            if failures == MAX_FOUNDINGS {
                return Err(Halt::Failed(error));
            }
            self.show(format!("trying again: {error:#}"));
            sleep(failures * RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// None if the fence shows that the primary serves for only seconds beyond the cut.
    async fn may_lose_much(&self, fence: &Fence) -> Result<Option<&'static str>, Error> {
        Ok(if self.gap().await?.is_some() {
            Some("the primary has served for more than seconds beyond its cut")
        } else if self.found.borrow().sign.at == Timestamp::default() {
            Some(
                "the primary may have served for any time beyond its cut, since only a fence with a second place would show that",
            )
        } else if wait_for_leases(fence.state()) > MAX_WAIT {
            Some("the primary's lease is so long that it may serve for more than seconds beyond its cut")
        } else {
            None
        })
    }

    fn has_lapsed(&self, order: Option<StandbyOrder>) -> bool {
        !self.found.borrow().has_closed_fence && self.standing_order().map(|it| it.id) != order.map(|it| it.id)
    }

    /// Waits until both of the fence's places answer, and the new cluster's. It replays on meanwhile, if it holds a ledger.
    async fn await_places(&self, order: Option<StandbyOrder>, held: &mut Held) -> Result<Fence, Halt> {
        loop {
            let old = async {
                let fence = Fence::find_original(&self.copy).await?;
                if fence.check_open().is_ok() {
                    tokio::try_join!(self.copy.is_barred(fence.state()), self.read_sign(&fence))?;
                }
                Ok(fence)
            };
            let (old, new) = tokio::join!(soon(old), soon(self.check_new_places()));
            if let Ok(link) = old.as_ref().map(Fence::state) {
                match link.successor {
                    Some((own, _)) if own == self.successor.cluster.0 => {
                        self.found.borrow_mut().has_closed_fence = true
                    }
                    Some((other, _)) => {
                        return Err(Halt::Refused(format!("cluster {other:016x} has replaced the primary")));
                    }
                    None if order.and_then(|it| it.drained_link).is_some_and(|number| number != link.number) => {
                        return Err(Halt::Refused("the fence has changed since the primary was suspended".into()));
                    }
                    None => {}
                }
            }
            if self.has_lapsed(order) {
                return Err(Halt::Refused("the command that gave the order has ended".into()));
            }
            match (old, new) {
                (Ok(fence), Ok(())) => return Ok(fence),
                (Err(why), _) => self.show(format!("waiting for the fence: {why}")),
                (_, Err(why)) => self.show(format!("waiting for the new cluster's archive and fence: {why}")),
            }
            sleep(RETRY_INTERVAL).await;
            if held.at.is_some() {
                self.catch_up(held).await;
            }
        }
    }

    /// Waits for a whole cut whose round began after this call, when the last lease had ended.
    ///
    /// A round begins only once the waybill before its own has been written. So any number beyond one that is still absent will do, whatever
    /// the clocks say. The clocks must agree too, in case this standby was given a replica of the archive that lags.
    async fn await_last_cut(&self, fence: &Fence, held: &mut Held) -> Result<(), Halt> {
        self.show("waiting for the primary's last cut".into());
        // The primary's nodes check their clocks against that of the fence's store, and nothing checks this machine's.
        let shown = timeout(RETRY_INTERVAL, fence.read_clock()).await.ok().flatten();
        let (asked, asked_at, mut absent) = (Instant::now(), shown.map_or_else(now, |it| *it.start()), None);
        while asked.elapsed() < LAST_CUT_TIMEOUT {
            absent = absent.or(self.found.borrow().absent.filter(|(since, _)| *since >= asked));
            self.catch_up(held).await;
            let cut = held.at.as_ref().and_then(|it| it.whole_cut());
            if cut.zip(absent).is_some_and(|(cut, (_, absent))| cut.waybill > absent && cut.began >= asked_at) {
                return Ok(());
            }
            sleep(TICK).await;
        }
        Err(Halt::Refused(
            "no whole cut has come from the primary since it was suspended; see `pennyrail status` there".into(),
        ))
    }
}
