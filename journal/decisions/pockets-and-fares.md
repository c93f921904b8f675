# Pockets, several caps, and holds that change

## The problem

Tried as a new user would, paying from promotional credit and then cash took two payments and an undo. A racing payout defeated that in 16 tries of 50.
A fare could have one cap, whose total could not be read, and its answer did not say who still owed (bug 940). A longer hold needed its money twice.

The options below were weighed on paper. Only the chosen ones were built.

## Where a pocket lives

| option | why not |
| --- | --- |
| An account for each pocket, under its owner's key | Each payment would write an entry for each pocket, and statements, sequence numbers and audits would all change. |
| A field of the stored account | Every account would pay for it. |
| **Beside the holds and caps** | Chosen. `main` is whatever the named pockets do not have, so a plain credit touches no pocket. |

A plain debit already read the account's restrictions, and now tests one more word of them. A plain credit tests whether its terms have rules.

## `into` a pocket that the payee lacks

| option | why not |
| --- | --- |
| Land in `main` | A typing error turns promotional credit into cash. |
| Make the pocket on arrival | Any payer could use up another account's eight pockets, and its memory. |
| **Check before the debit** | Chosen. Pockets are never removed, so a read stays true. It costs a linearizable read of the payee, with no cache, since most grants go to each payee once. |

A salvage can lose a pocket whose credit survives, so a credit still makes its pocket if it must.

The payer's side is the reverse: a pocket that it lacks gives nothing. A rejection would catch typing errors, but a gate would have to read each rider first, or every rider would need the pocket.

## Refunds

A refund's mark already says what is refundable. So each refund returns the units from `refundable - amount` to `refundable` of what its payment drew, and needs no new state.
That returns the last pocket first. Returning promotional credit first was rejected: someone who bought two things and returned one would have paid cash for what the credit would have covered.

## Closing

Sweeping every pocket into the heir's `main` would turn credit into cash. Rejecting a closing while a pocket has money would break the replacement of a lost card, which is frozen and cannot empty its pockets. So each pocket keeps its name.

## What is owed

`Effects::owed` is stored only when it is not 0. A field on every capped fare would also have told old records from new ones, but the earlier Rust library cannot read the new variant, and would then have failed on each rider's last fare of the day.
It still fails on an underpaid one, which is an upgrade step. Giving `owed` only to requests with `caps` would have broken nothing, but left the defaults wrong.

## Holds

A partial capture stores what it has left, and not what it has taken. Taking the minimum is the same in any order and any number of times, which a salvage's replay, a rebuilt debit and its retry all need.

A replacement is a new hold with a new key. Changing a hold in place would have needed a version for late duplicates, and a second way to move a hold's end.

## The records

`Extras` and `Effects` are extensible records inside the box of `Rules`, so `Terms` is no larger. A debit's credits keep its effects in their `Traces`, so a salvage takes from the same pockets again, and the loss account advances into the pocket that is short.

## What was not done

- No transfer moves money between one account's own pockets, and no token is limited to some pockets.
- The answer to a freeze shows no pockets. `Account` stayed `Copy` and 56 bytes, and `Wallet` wraps it.
- `Commit` could not stay `Copy`: a capture's shares are not known from its request.
