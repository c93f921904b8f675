//! What a standby does beside its replay. Each chore has a loop of its own, so a place that hangs holds up only those that need it.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use archive::{Archive, Error, Fence, FenceChange, Mirror};
use humantime::format_duration;
use tokio::time::{sleep, timeout};

use super::{
    CREDENTIALS, FENCE, MAX_UNCOVERED, MAX_WAIT, PLACES, PRIMARY, RETRY_INTERVAL, Standby, TICK, TWIN, now, soon,
    wait_for_leases,
};

/// Between looks for the primary's next waybill, and for an order. Each is one read.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A twin counts as stopped once none of its reports has been seen for so long.
const TWIN_TIMEOUT: Duration = Duration::from_secs(5);
const FENCE_INTERVAL: Duration = Duration::from_secs(2);
/// The test of an empty place writes there.
const NEW_PLACES_INTERVAL: Duration = Duration::from_secs(60);
/// A bar that has no next link after so long is that of a command which has stopped.
const BAR_TIMEOUT: Duration = Duration::from_secs(30);
const TRIM_INTERVAL: Duration = Duration::from_hours(1);

impl Standby<'_> {
    pub(super) async fn do_chores(&self) -> Infallible {
        let watches = async {
            tokio::join!(self.watch_primary(), self.watch_fence(), self.check_history(), self.check_machines()).0
        };
        tokio::join!(self.mirror(), watches, self.take_orders(), self.report(), self.trim()).0
    }

    async fn mirror(&self) -> Infallible {
        loop {
            let Err(error) = self.mirror_until_failure().await;
            self.note("mirror", vec![format!("the primary's log cannot be copied: {error}")]);
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn mirror_until_failure(&self) -> Result<Infallible, Error> {
        let mut mirror = Mirror::resume(self.open_primary().await?, self.copy.patient(), node::note_files).await?;
        loop {
            let began = Instant::now();
            mirror.mend(std::mem::take(&mut self.found.borrow_mut().unreadable));
            let step = mirror.step().await?;
            let lost =
                format!("files of history that the primary lacks, and so the copy too: {}", step.lost_files.len());
            self.note("mirror", Vec::from_iter((!step.lost_files.is_empty()).then_some(lost)));
            {
                let mut found = self.found.borrow_mut();
                found.log_end = found.log_end.max(step.log_end);
                found.absent = step.absent.map(|number| (began, number)).or(found.absent);
                (found.newest_cut, found.lost_files) = (step.newest_cut, step.lost_files);
            }
            if !step.has_copied {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub(super) async fn open_primary(&self) -> Result<Archive, Error> {
        let primary = soon(Archive::open_primary(self.primary.clone())).await?;
        (primary.cluster() == self.copy.cluster()).then_some(primary).ok_or(Error::Foreign(self.primary.clone()))
    }

    /// A step of the mirror may be long, or may hang, so this says whether the primary can be reached.
    async fn watch_primary(&self) -> Infallible {
        let mut primary = None;
        loop {
            let learn = async {
                let known = match primary.take() {
                    Some(known) => known,
                    None => self.open_primary().await?,
                };
                let latest = known.newest_waybill().await?.1.map(|it| (it.number, it.time));
                {
                    let found = &mut *self.found.borrow_mut();
                    (found.log_end, found.report.primary_read) = (found.log_end.max(latest), Some(now()));
                }
                self.copy.learn_fence_from(&known).await.map(|()| primary = Some(known))
            };
            let learnt = soon(learn).await;
            self.note_failure(PRIMARY, "the primary's archive cannot be read", &learnt);
            sleep(FENCE_INTERVAL).await;
        }
    }

    async fn watch_fence(&self) -> Infallible {
        let (mut fence, mut barred) = (None, None);
        loop {
            let judged = soon(self.judge_fence(&mut fence, &mut barred)).await;
            self.note_failure(FENCE, "a promotion would wait for the fence", &judged);
            self.note("fence's settings", judged.unwrap_or_default());
            sleep(if fence.is_some() { FENCE_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }

    /// `barred` is the last link that was found barred, and since when.
    async fn judge_fence(
        &self,
        known: &mut Option<Fence>,
        barred: &mut Option<(u64, Instant)>,
    ) -> Result<Vec<String>, Error> {
        let mut fence = match known.take() {
            Some(mut fence) => fence.refresh().await.map(|()| fence)?,
            None => Fence::find_original(&self.copy).await?,
        };
        let state = fence.state().clone();
        self.copy.keep_link(&state).await?;
        if let Some((successor, _)) = state.successor {
            let is_own = successor == self.successor.cluster.0;
            self.found.borrow_mut().has_closed_fence = is_own;
            return Ok(Vec::from_iter((!is_own).then(|| format!("cluster {successor:016x} has replaced the primary"))));
        }
        // The command that moved the fence may have stopped before its last step, which needs the place that the fence has left.
        let (is_barred, (), ()) =
            tokio::try_join!(self.copy.is_barred(&state), self.read_sign(&fence), fence.place().finish_move())?;
        barred.take_if(|(number, _)| !is_barred || *number != state.number);
        if is_barred && barred.get_or_insert((state.number, Instant::now())).1.elapsed() >= BAR_TIMEOUT {
            fence.change(&FenceChange::default()).await?;
        }
        let wait = wait_for_leases(&state);
        let is_silent = self.found.borrow().signed.is_some_and(|at| at.elapsed() > MAX_UNCOVERED);
        let troubles = [
            (is_silent && state.second_address().is_some()).then(|| {
                "the primary's nodes leave no sign at the fence. They are down, or cannot write there and get no lease".into()
            }),
            (fence.depends_on(&self.primary))
                .then(|| "the fence is in the primary's archive, so no promotion can follow the loss of that; see `pennyrail fence`".into()),
            state.second_address().is_none().then(|| {
                "the fence has no second place, so its outage stops payments, and a promotion needs --despite-gap; see \
                 `pennyrail fence --second-place`".into()
            }),
            (wait > MAX_WAIT)
                .then(|| format!("a promotion would wait {} for the old leases, and needs --despite-gap; see `pennyrail fence --lease`", format_duration(wait))),
            state.lease.is_zero().then(|| "the primary is suspended; `pennyrail fence --lease TIME` ends that".into()),
        ];
        *known = Some(fence);
        Ok(troubles.into_iter().flatten().collect())
    }

    pub(super) async fn read_sign(&self, fence: &Fence) -> Result<(), Error> {
        // It replaces the last, so that one from a wrong clock is forgotten.
        let sign = fence.sign_of_life().await?;
        let differ = "the primary's nodes have other credentials, so a promotion could shut callers out and revive a retired secret. Give \
                      the standby's machines the latest `node/`, and restart them";
        self.note(
            CREDENTIALS,
            Vec::from_iter(sign.secrets.filter(|&tag| tag != self.membership.secrets_tag()).map(|_| differ.into())),
        );
        let found = &mut *self.found.borrow_mut();
        if std::mem::replace(&mut found.sign, sign).at != sign.at || found.signed.is_none() {
            found.signed = Some(Instant::now());
        }
        Ok(())
    }

    /// Returns once another folder has founded the new cluster.
    pub(super) async fn watch_new_places(&self) {
        loop {
            let checked = soon(self.check_new_places()).await;
            if let Err(error) = &checked
                && self.is_founded_elsewhere(error).await
                && !self.successor.folder.has_node(&self.successor.config.addr).unwrap_or(true)
            {
                return;
            }
            self.note_failure(PLACES, "the new cluster's archive or fence cannot be used", &checked);
            sleep(if checked.is_ok() { NEW_PLACES_INTERVAL } else { FENCE_INTERVAL }).await;
        }
    }

    async fn report(&self) -> Infallible {
        let (mut has_reported, mut twin) = (false, None::<Instant>);
        loop {
            if has_reported && soon(self.copy.report()).await.is_ok_and(|it| it.successor != self.successor.cluster.0) {
                twin = Some(Instant::now());
            }
            twin.take_if(|seen| seen.elapsed() > TWIN_TIMEOUT);
            self.note(
                TWIN,
                Vec::from_iter(
                    twin.map(|_| "another standby uses this copy; run `pennyrail node` on all machines but one".into()),
                ),
            );
            let stage = self.found.borrow().report.stage.clone();
            let written = soon(self.write_report()).await;
            self.note_failure("report", "the copy cannot be written", &written);
            has_reported |= written.is_ok();
            let change = async {
                while self.found.borrow().report.stage == stage {
                    sleep(TICK).await;
                }
            };
            _ = timeout(REPORT_INTERVAL, change).await;
        }
    }

    /// Keeps what the cut of an interval ago needs.
    async fn trim(&self) -> Infallible {
        loop {
            let held = self.found.borrow().report.held;
            sleep(if held.is_some() { TRIM_INTERVAL } else { RETRY_INTERVAL }).await;
            if let Some(held) = held {
                self.note_failure(
                    "trim",
                    "the copy's old log cannot be deleted",
                    &self.copy.trim_log(held.ended).await,
                );
            }
        }
    }
}
