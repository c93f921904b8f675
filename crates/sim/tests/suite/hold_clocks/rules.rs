//! A payment with rules must wait for an overdue hold.

use ledger::{Closing, Rules};

use super::*;

fn payout(world: &World) -> Ask {
    let (id, amount) = (TransferId::new(world.date(), 5), 5000.try_into().unwrap());
    let terms = Terms::default().with(Rules { up_to: true, ..Rules::default() });
    Ask::pay(
        Instruction { transfer: Transfer { id, from: RIDER.into(), to: GATE.into(), amount }, terms },
        Wait::Committed,
    )
}

fn closing(world: &World) -> Ask {
    let closing = Closing { id: TransferId::new(world.date(), 5), account: RIDER.into(), sweep_to: GATE.into() };
    Ask::pay(closing.into(), Wait::Committed)
}

#[test]
fn an_overdue_hold_neither_shrinks_a_payout_nor_rejects_a_closing() {
    for (ask, late_ms) in [payout, closing].into_iter().flat_map(|ask| [1, 5, 20].map(|late_ms| (ask, late_ms))) {
        let mut world = cluster(0, 3);
        let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 3.try_into().unwrap() };
        let Outcome::Held { expires } = outcome(&mut world, Ask::Hold(hold)) else { panic!("there is no hold") };
        world.run_for(Duration::from_millis(expires.0 - world.date().0 + late_ms)).unwrap();
        let ask = ask(&world);
        let outcome = outcome(&mut world, ask);
        assert!(matches!(outcome, Outcome::Committed { balance: 0, .. }), "{outcome:?}");
    }
}
