//! Reads the operator's orders, and undoes what those that were given up have begun.
//!
//! **Invariant:** once a promotion or a switch-over has been given up, status fails until none of its writes to the primary's fence can arrive.

use std::{convert::Infallible, pin::pin, time::Duration};

use archive::{Error, Fence, LooseEnd, StandbyOrder, StandbyStage};
use tokio::time::sleep;

use super::{LOOSE_END, Standby, TICK, chores::POLL_INTERVAL, soon};

impl Standby<'_> {
    pub(super) async fn take_orders(&self) -> Infallible {
        let read = async {
            let mut last = None;
            loop {
                if let Ok(order) = soon(self.copy.order()).await {
                    self.found.borrow_mut().orders.take(order);
                    if let Some(order) = order.filter(|&it| last.replace(it) != Some(it)) {
                        self.heed(order);
                    }
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let undo = async {
            loop {
                sleep(POLL_INTERVAL).await;
                self.note_failure("resume", "the primary cannot be resumed", &soon(self.undo()).await);
            }
        };
        tokio::select! { never = read => never, never = undo => never }
    }

    /// The duty to resume the primary outlasts the order, since a late withdrawal may replace that.
    fn heed(&self, order: StandbyOrder) {
        let found = &mut *self.found.borrow_mut();
        if order.resume_with.is_some() {
            (found.report.loose_end, found.attempts) =
                (Some(LooseEnd { resume_with: order.resume_with }), found.attempts + 1);
        }
    }

    async fn undo(&self) -> Result<(), Error> {
        let (loose_end, attempts) = {
            let found = self.found.borrow();
            let is_given_up = found.orders.is_idle() && !found.is_promoting && !found.has_closed_fence;
            (found.report.loose_end.filter(|_| is_given_up), found.attempts)
        };
        if let Some(loose_end) = loose_end {
            self.call_off(loose_end.resume_with).await?;
            let found = &mut *self.found.borrow_mut();
            found.report.loose_end.take_if(|_| found.attempts == attempts);
        }
        Ok(())
    }

    async fn call_off(&self, resume_with: Option<Duration>) -> Result<(), Error> {
        let mut fence = Fence::find_original(&self.copy).await?;
        let called_off = fence.call_off(resume_with).await;
        match fence.state().successor {
            Some((successor, _)) => self.found.borrow_mut().has_closed_fence = successor == self.successor.cluster.0,
            None => called_off.map(|()| {
                tracing::warn!(
                    event = "switch_called_off",
                    "a switch-over or a promotion has been abandoned, so the primary serves on"
                )
            })?,
        }
        Ok(())
    }

    pub(super) fn note_loose_end(&self) {
        let is_loose = {
            let found = self.found.borrow();
            found.report.loose_end.is_some() && !found.is_promoting && found.orders.standing().is_none()
        };
        let trouble =
            "a promotion or a switch-over has been given up, and may stop the primary until it has been called off";
        self.note(LOOSE_END, Vec::from_iter(is_loose.then(|| trouble.into())));
    }

    /// The order whose command may still be running, unless it has been refused.
    pub(super) fn standing_order(&self) -> Option<StandbyOrder> {
        let found = self.found.borrow();
        let order = found.orders.standing().filter(StandbyOrder::is_due)?;
        Some(order).filter(|_| !matches!(found.report.stage, StandbyStage::Refused { order: id, .. } if id == order.id))
    }

    pub(super) fn has_lapsed(&self, order: Option<StandbyOrder>) -> bool {
        !self.found.borrow().has_closed_fence && self.standing_order().map(|it| it.id) != order.map(|it| it.id)
    }

    /// Lets `work` go on only while the order is fresh, or the fence is closed. None if the order has lapsed, or the work `is_stale`.
    pub(super) async fn on_order<T>(
        &self,
        order: Option<StandbyOrder>,
        is_stale: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = pin!(work);
        while !self.has_lapsed(order) && !is_stale() {
            let may_go_on = self.found.borrow().has_closed_fence || self.found.borrow().orders.is_fresh();
            tokio::select! {
                biased;
                () = sleep(TICK) => {}
                done = &mut work, if may_go_on => return Some(done),
            }
        }
        None
    }
}
