# 59. A test's reserved port was in use

**How it showed.** In one run of CI, `history::without_its_folder_the_ledger_serves_to_its_budget_and_then_catches_up` failed before its cluster had started.
`pennyrail up` said "cannot use port 28111: Address already in use", just after the test had reserved that port. It has been seen once.

**Cause.** Unknown. A reservation keeps other reservations away, but lets any process listen on its ports, so something that chose the port in another way may have taken it.

**Still open.** No fix has been tried, and no test shows it. It is a fault of the tests' set-up, and says nothing of the ledger. It can fail CI.
