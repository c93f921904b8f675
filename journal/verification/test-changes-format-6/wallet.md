# Changes to tests and judges for pockets and fares

Each is meant to judge a history without the new terms exactly as before.

| where | change | why |
| --- | --- | --- |
| `check`, holds | A hold's amount is a range, once captures have kept a rest of it. A replacement closes it. A rejection for funds and an `up_to` payment are judged by the least that was in the pockets drawn on. | With no such terms the range is one number, and that least is the balance. |
| `check`, rules | Every cap of a payment is judged, and so is `owed`. `Rebuilt::counted` is a list. | Several caps. |
| `check`, feed | A call is matched with its event without its effects, and then by its effects. A capture with `still_held` has no end of its hold. | An unanswered call does not know its effects. |
| `check`, attempts | Two attempts have the same contents if either has rules and their requests agree. | A plain capture's answer may have effects, which its unanswered attempt lacks. |
| the simulator's load | New callers, `shoppers`, with accounts and random numbers of their own. | They share the limit on open calls, so every seed takes another course than before. |
| the simulator, at rest | An account that has pockets shows that it can pay by drawing on all of them. | Its `main` may be empty. |
| the simulator, salvage | A retry must also repeat its first effects. A hold need not be closed after a capture that has kept a rest. | |
| outside check, `judge/rules.py` | Holds and funds are kept by pocket. Debits, holds and reads are also judged by their shares. | The `rules_` scenes send what they did. The `pockets_` scenes are new. |
| outside check, `judge/rules.py` | A rebuilt debit counts under its caps once its retry has been answered, and may do so while that is open. | The judge never counted it, though the ledger does, as the known issues say. `pockets_salvaged_from_a_lagging_replica` was told a true `cap_period_over` that the judge called false. The same record was judged again, and not played again. |
| the OpenAPI fuzzer's hooks | Six new rules that a schema cannot state may get a 400. | |
| six planted bugs | Their quotes follow the code. | |
