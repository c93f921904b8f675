# 2620. An empty or misshapen filter asked about other accounts, or all

**Found by** a reading of the packages during independent testing, and then by a search of all four clients for the same mistake.

| client | given | it asked for | now |
| --- | --- | --- | --- |
| Go | an empty `Search.Account`, `Listing.Label` or `Listing.Currency` | everybody | They are pointers. An empty one is sent, and the node refuses it. |
| Go | `NewToken.Payers` or `Payees` that nothing had been appended to | a token for every account | They are pointers. An empty list is refused. |
| Python | `label="tier=gold"` | the label `t` | It is refused as `invalid_request`. |
| Python, TypeScript | a name with `=`, or three parts | another label | The same. |

**Cause.** Go's zero value stood both for "none" and for "empty". The others joined whatever they were given.

**Tests.** `a_limit_that_is_empty_or_misshapen_is_refused` and `TestATokenForAListOfNoAccountsIsNotMadeForAll`. The first also shows that an empty id, `.` or `..` reaches no other path's answer.

**Cost.** A Go program that sets one of those fields no longer compiles until it uses `Ptr` or `&`. To add pointer fields beside the old ones would have kept the mistake in each such program.

**Not changed.** A node of 0.3.0 takes an empty `account` for none. `None`, `undefined` and nil leave a filter out, as each language expects. An empty prefix is every key, and Go's zero time is no bound. Rust's `PaymentSearch::accounts` is empty by default and then means everybody, as its comment says: it is a message of the frozen format.
