//! Each outcome keeps the token that asked for it.

use ledger::*;

use crate::{holds::key, pockets::*, support::*};

#[test]
fn every_kind_of_outcome_keeps_its_first_token_through_a_retry_and_a_handoff() {
    let mut shard = funded(&[card(), shop()]);
    let closing = |id| Closing { id: key(id), account: card(), sweep_to: shop() }.into();
    let requests = [
        purchase(11, 5, Extras::default()),
        purchase(12, 500, Extras::default()),
        purchase(13, 5, drawing("main")),
        hold(14, 5, "", None),
        capture(15, 5, 14, Extras::default()),
        closing(16),
        closing(17),
    ];
    for (request, token) in requests.iter().zip(1..) {
        let mut ask = |token| {
            let (command, mut outcome) = (command(request, Findings::default(), None).asked_by(TokenId(token)), None);
            shard.apply_all(NOW, vec![command], |applied| outcome = applied.unwrap().outcome());
            outcome.unwrap()
        };
        let (first, _) = ask(u32::MAX - token);
        assert_eq!(ask(token), (first, true));
    }
    let high = split(&mut shard, 2);
    merge(high, &mut shard);
    let copy = shard.start_copy();
    let copied = Restore::new(DEPTH, SECRET).absorb(&shard.next_slice(copy, u32::MAX).contents).unwrap().unwrap();
    for (request, token) in requests.iter().zip(1..) {
        assert_eq!(copied.remembered_outcome(card(), request.transfer.id).unwrap().token, TokenId(u32::MAX - token));
    }
}
