//! Judges a history against the ledger's promises. It knows only what clients saw, the faults that the tester
//! caused and the times of the handoffs: nothing of logs, leaders or replicas.

mod attempts;
mod history;
mod run;
mod spread;
mod verdict;

pub use history::{Audit, History, Open, Paid, Payment, Read, Settlement, Time};
pub use run::{Move, Outage, Run};
pub use verdict::{Promise, Transfers, Verdict, Violation};

/// Checks every operation. The same history always gets the same verdict.
pub fn check(history: &History, run: &Run) -> Verdict {
    let mut verdict = Verdict::default();
    let mut attempts: Vec<_> = history.payments.iter().map(|it| ((it.transfer.from, it.transfer.id), it)).collect();
    spread::sort_by_key(&mut attempts, |(id, _)| *id);
    let pieces = spread::fold_groups(
        &attempts,
        |(id, _)| *id,
        |(fates, verdict): &mut (Vec<_>, Verdict), group| {
            attempts::judge(group.iter().map(|(_, attempt)| *attempt), run.clock_error, fates, verdict);
        },
    );
    pieces.into_iter().for_each(|(_, piece)| verdict.absorb(piece));
    verdict
}
