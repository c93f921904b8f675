//! Makes the ledger in memory a backup, and replaces the primary with that.
//!
//! **Invariant:** the fence is closed only once that backup is durable, and only while an order stands. In a planned switch-over, the
//! cut's round began after the last lease had ended, and the link that says so is the one that is closed. A promotion does the same
//! while the primary's archive answers, but goes on without such a cut.

use std::time::{Duration, Instant};

use anyhow::Result;
use archive::{Error, Fence, FenceChange, LooseEnd, Promotion, StandbyOrder, StandbyStage};
use ledger::Timestamp;
use tokio::time::{sleep, timeout};

use super::{CREDENTIALS, Held, MAX_WAIT, PRIMARY, RETRY_INTERVAL, Standby, TICK, TWIN, now, soon, wait_for_leases};
use crate::restore::{AuditedBackup, Opening, Successor};

/// A suspended cluster ships its last cut within seconds, unless a shard is down. Payments wait meanwhile.
const LAST_CUT_TIMEOUT: Duration = Duration::from_secs(15);
/// One that has added nothing to its log from its suspension until so long after its last lease is taken to be lost. It would cut each second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// After so many failures with the fence in reach, the fault is this machine's, and the process ends.
const MAX_FOUNDINGS: u32 = 6;
/// A backup is written afresh if the primary serves on, and the fence has not been closed within this time. That takes some seconds.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(20);

const LAPSED: &str = "the command that gave the order has ended";

/// Why a promotion has not ended.
enum Halt {
    /// The standby follows on.
    Refused(String),
    /// It begins again, from a later cut.
    Stale,
    /// It begins again, since the fence could not be changed.
    Again,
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
        {
            let found = &mut *self.found.borrow_mut();
            (found.is_promoting, found.attempts) = (true, found.attempts + 1);
        }
        let taken_over = self.take_over(order, held).await;
        self.found.borrow_mut().is_promoting = taken_over.is_ok();
        let (stage, result) = match taken_over {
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
            Err(Halt::Again) => return Ok(false),
            Err(Halt::Failed(error)) => return Err(error),
        };
        let report = &mut self.found.borrow_mut().report;
        (report.stage, report.held) = (stage, report.held.filter(|_| held.at.is_some()));
        result
    }

    /// For an order that has lapsed between two attempts.
    pub(super) fn forget_lapsed_promotion(&self) {
        let is_over = self.standing_order().is_none() && !self.found.borrow().has_closed_fence;
        let stage = &mut self.found.borrow_mut().report.stage;
        if is_over && matches!(stage, StandbyStage::Promoting(_)) {
            *stage = StandbyStage::Refused { order: 0, why: LAPSED.into() };
        }
    }

    fn show(&self, doing: String) {
        let stage = StandbyStage::Promoting(doing.clone());
        if std::mem::replace(&mut self.found.borrow_mut().report.stage, stage.clone()) != stage {
            tracing::info!(event = "promotion", "promoting: {doing}");
        }
    }

    async fn take_over(&self, order: Option<StandbyOrder>, held: &mut Held) -> Result<(), Halt> {
        let mut drained_link = order.and_then(|it| it.drained_link);
        self.show("checking the fence".into());
        let mut fence = self.await_places(order, drained_link, held).await?;
        let (is_closed, mut is_lossless) = (self.found.borrow().has_closed_fence, false);
        if !is_closed {
            self.check_wishes(order, &fence, held).await?;
            if drained_link.is_some() {
                is_lossless = self.await_last_cut(&fence, || false, held).await;
                if !is_lossless {
                    return Err(Halt::Refused(
                        "no whole cut has come from the primary since it was suspended; see `pennyrail status` there"
                            .into(),
                    ));
                }
            } else if self.may_ship_last_cut(&fence).await? {
                let log_end = self.found.borrow().log_end;
                self.suspend(order, &mut fence, held).await?;
                drained_link = Some(fence.state().number);
                is_lossless = self.await_last_cut(&fence, || self.found.borrow().log_end == log_end, held).await;
                if !is_lossless {
                    // The suspension may have taken long, while the primary served on.
                    soon(self.read_sign(&fence)).await?;
                    self.check_wishes(order, &fence, held).await?;
                }
            }
        }
        self.catch_up(held).await;
        let may_go_stale = drained_link.is_none() && order.is_some_and(|it| !it.despite_gap);
        let Held { replay, at: Some(waybill) } = std::mem::take(held) else {
            return Err(Halt::Refused("the standby has no whole cut yet".into()));
        };
        self.show("writing the ledger as a backup".into());
        let cut_ended = Some(waybill.time);
        let mut rolled = replay.finish(&self.copy, waybill).await?;
        let (cut_began, totals, (outlines, links)) =
            (rolled.cut.began, rolled.ledger.totals().into(), rolled.outline());
        let name = rolled.write(&self.copy, &|_, _, _| ()).await?;
        let backup = AuditedBackup { manifest: self.copy.manifest(name).await?, outlines, totals, links };

        let opening = if is_lossless { Opening::ToAll } else { self.successor.opening };
        let successor = Successor { drained_link, opening, ..self.successor };
        let archive = successor.archive.address(Some(successor.cluster));
        let archive = archive.ok_or_else(|| Halt::Refused("the new archive has no address".into()))?;
        let (cluster, lost_from) = (successor.cluster.0, Some(cut_began).filter(|_| !is_lossless));
        let promotion = Promotion { cluster, archive, backup: name.to_string(), lost_from, cut_ended };
        {
            let report = &mut self.found.borrow_mut().report;
            report.promotion = Some(promotion);
            report.loose_end.get_or_insert_default();
        }
        self.write_report().await?;
        let (written, mut failures) = (Instant::now(), 0);
        let is_stale = || {
            let found = self.found.borrow();
            let has_served = found.log_end.is_some_and(|(_, time)| time > cut_began.plus(CLOSING_TIMEOUT))
                || found.report.held.is_some_and(|held| found.sign.served_beyond(held, cut_began) > CLOSING_TIMEOUT);
            may_go_stale && !found.has_closed_fence && written.elapsed() > CLOSING_TIMEOUT && has_served
        };
        loop {
            self.await_places(order, drained_link, &mut Held::default()).await?;
            if is_stale() {
                return Err(Halt::Stale);
            }
            self.show("closing the fence".into());
            // A restore may stop after any request. The next look at the fence shows how far it had got.
            let error = match self.on_order(order, is_stale, successor.found_folder(&self.copy, &backup)).await {
                Some(Ok(_)) => return successor.note_founding(&self.copy, &backup).await.map_err(Halt::Failed),
                Some(Err(error)) => error,
                None => continue,
            };
            failures += 1;
            if failures == MAX_FOUNDINGS {
                return Err(Halt::Failed(error));
            }
            self.show(format!("trying again: {error:#}"));
            sleep(failures * RETRY_INTERVAL).await;
        }
    }

    /// Fails if the promotion would do harm that its order does not allow. The command has judged by a report, which may be from
    /// before the fence was in reach.
    async fn check_wishes(&self, order: Option<StandbyOrder>, fence: &Fence, held: &mut Held) -> Result<(), Halt> {
        let order = order.expect("a promotion has begun with no order and an open fence");
        if let Some(trouble) = self.trouble(TWIN) {
            return Err(Halt::Refused(trouble));
        }
        if let Some(trouble) = self.trouble(CREDENTIALS).filter(|_| !order.despite_credentials) {
            return Err(Halt::Refused(format!("{trouble}. To go on with these, give `promote --despite-credentials`")));
        }
        self.catch_up(held).await;
        if order.drained_link.is_none()
            && !order.despite_gap
            && let Some(why) = self.may_lose_much(fence).await?
        {
            return Err(Halt::Refused(format!(
                "{why}. See `pennyrail standby status`, and to lose that, give --despite-gap"
            )));
        }
        Ok(())
    }

    /// Whether what the primary confirms until its leases end can still reach the standby. If not, it should stop as soon as it can.
    async fn may_ship_last_cut(&self, fence: &Fence) -> Result<bool, Error> {
        let is_read = self.found.borrow().report.primary_read.is_some() && self.trouble(PRIMARY).is_none();
        let serves = fence.state().awaited.is_empty() && !fence.state().is_halted;
        Ok(is_read
            && serves
            && self.may_lose_much(fence).await?.is_none()
            && timeout(SILENCE_TIMEOUT, self.open_primary()).await.is_ok_and(|it| it.is_ok()))
    }

    /// Returns once the primary's last lease has ended. It replays on meanwhile.
    async fn suspend(&self, order: Option<StandbyOrder>, fence: &mut Fence, held: &mut Held) -> Result<(), Halt> {
        let lease = Some(fence.state().lease).filter(|lease| !lease.is_zero());
        {
            let loose_end = &mut self.found.borrow_mut().report.loose_end;
            *loose_end = Some(LooseEnd { resume_with: lease.or(loose_end.and_then(|it| it.resume_with)) });
        }
        self.show("closing the fence".into());
        self.write_report().await?;
        let is_over = std::cell::Cell::new(false);
        let drain = async {
            fence.change(&FenceChange { lease: Some(Duration::ZERO), ..FenceChange::default() }).await?;
            self.show("waiting for the primary's leases to end".into());
            fence.drain().await
        };
        let drain = async { (self.on_order(order, || false, drain).await, is_over.set(true)).0 };
        let replay = async {
            while !is_over.get() {
                self.catch_up(held).await;
                sleep(TICK).await;
            }
        };
        match tokio::join!(drain, replay).0 {
            Some(Ok(())) => Ok(()),
            Some(Err(why)) => {
                self.show(format!("trying again: {why}"));
                sleep(RETRY_INTERVAL).await;
                Err(Halt::Again)
            }
            None => Err(Halt::Refused(LAPSED.into())),
        }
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

    /// Waits until both of the fence's places answer, and the new cluster's. It replays on meanwhile, if it holds a ledger.
    async fn await_places(
        &self,
        order: Option<StandbyOrder>,
        drained_link: Option<u64>,
        held: &mut Held,
    ) -> Result<Fence, Halt> {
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
                    None if drained_link.is_some_and(|number| number != link.number) => {
                        return Err(Halt::Refused("the fence has changed since the primary was suspended".into()));
                    }
                    None => {}
                }
            }
            if self.has_lapsed(order) {
                return Err(Halt::Refused(LAPSED.into()));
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

    /// Waits for a whole cut whose round began after this call, when the last lease had ended, and says whether one has come. It gives up
    /// sooner while the primary `is_silent`.
    ///
    /// A round begins only once the waybill before its own has been written. So any number beyond one that is still absent will do, whatever
    /// the clocks say. The clocks must agree too, in case this standby was given a replica of the archive that lags.
    async fn await_last_cut(&self, fence: &Fence, is_silent: impl Fn() -> bool, held: &mut Held) -> bool {
        self.show("waiting for the primary's last cut".into());
        // The primary's nodes check their clocks against that of the fence's store, and nothing checks this machine's.
        let shown = timeout(RETRY_INTERVAL, fence.read_clock()).await.ok().flatten();
        let (asked, asked_at, mut absent) = (Instant::now(), shown.map_or_else(now, |it| *it.start()), None);
        while asked.elapsed() < if is_silent() { SILENCE_TIMEOUT } else { LAST_CUT_TIMEOUT } {
            absent = absent.or(self.found.borrow().absent.filter(|(since, _)| *since >= asked));
            self.catch_up(held).await;
            let cut = held.at.as_ref().and_then(|it| it.whole_cut());
            if cut.zip(absent).is_some_and(|(cut, (_, absent))| cut.waybill > absent && cut.began >= asked_at) {
                return true;
            }
            sleep(TICK).await;
        }
        false
    }
}
