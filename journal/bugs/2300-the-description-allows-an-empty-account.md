# 2300. The description allowed an empty `account` in a search

**Found by** Schemathesis in CI, with the seed 258889920540128538282410503102583357013. Earlier runs had drawn no such request.

**How it showed.** `GET /v1/transfers/search?reference=a&account=` got 400, though `/openapi.json` gave `account` `allowEmptyValue`.

**Cause.** The fix of bug 2018 refused that filter when it is empty. The description had a list of its own of such filters, which stayed as it was.

**Fix.** The parser and the description read one list. The feed's parameters, which had a third rule, go by it too. No other refusal that is new since `0765af22` fits the schema: a label that is given twice is not an object to JSON Schema.

**Test.** `a_node_takes_an_empty_parameter_exactly_where_the_description_allows_one` leaves each parameter of each read empty in turn, so it needs no luck. It was seen to fail without the fix.

**Cost.** None.

**A second fault, in the test.** One of 16 further runs failed because the hook that knows the rules beyond the schema took the payer `cashier:CODE` for a UUID, and crashed. It now reads that. Four larger runs, of 30,900 requests in all, then found nothing.
