# Narrow tokens

**The problem.** A gate must charge any rider, so `--payers` cannot limit it. Its token, on a machine in the street, could open an account and move every rider's whole balance there.
It could also read any balance and move nothing, by asking for too much: `insufficient_funds` named the balance.

## Limits

A token now has `payees` and `max_amount`, and opening takes the scope `open`. `Grant::allows` checks them from the request alone, at the port, so the ledger and its logs know nothing of tokens.

| choice | why |
| --- | --- |
| The amount is the whole debit, and every fee's payee must be listed. | Otherwise a fare of 1 could carry a fee of any size, to anybody. |
| A hold is limited by amount, and its capture by amount and payee. | A hold names no payee, but a large one would lock a rider out. |
| A refund is limited like any payment. | The port cannot tell that it is a true refund. A till that refunds takes a token limited by `payers`. |
| No budget for a day. | It would be state that all nodes share, on the path of a tap. `--rate` bounds the pace instead. |

One hole was found by reading who else pays. Over HTTP a node refills the cashiers with its own rights, after checking only that the token may open and read them. It now also checks that the token could
make those transfers itself.

## The balance

| option | verdict |
| --- | --- |
| The leader conceals it, where the answer is made. | It may not have heard of the token yet, and would have to guess. |
| Conceal it in every answer. | A gate could not show what is left, and the balance would become optional in every client. |
| Conceal it wherever no money moved, at the port. | Chosen. To be told a balance, a thief must now put an entry on the rider's statement. |

That does not close the channel. Whoever may open a hold learns whether the account could afford it, and so can find a balance by bisection, up to the token's largest amount. No answer could hide that.

In the library a concealed rejection is a reason of its own. A zero in place of the balance would have been a wrong answer.

## Evidence

The simulator has no ports, so it checks no tokens. `narrow_tokens.rs` sends each request to a real node in frames, alone over HTTP, and in a batch, and requires the same verdict from all three.
Its planted bugs are under "Narrow tokens" in `planted-bugs.toml`.
