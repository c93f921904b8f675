# 59. A test's reserved port was in use

**Found by** a test that failed in CI.

**How it showed.** In one run of CI, `history::without_its_folder_the_ledger_serves_to_its_budget_and_then_catches_up` failed before its cluster had started.
`pennyrail up` said "cannot use port 28111: Address already in use", just after the test had reserved that port. The test beside it was starting its S3 server.

**Cause.** That server took the first port from 20,000 plus its process id on which it could listen. Local clusters reserve theirs between 15,000 and 30,000, in a way that lets any process listen.
So about one run in a hundred gave the server a port of some other test's cluster. It was a fault of the tests' set-up, and says nothing of the ledger.

**Fix.** The system chooses the server's port, which is then outside that range, and it stays reserved through the server's outage.

**Test.** `s3::a_servers_port_is_reserved_while_nothing_listens_on_it`. To repeat the first case, we reserved the port that a test process would choose, and tried it as `up` does while the test ran.
Before the fix that gave the same error, and after it none.

**Cost.** None.
