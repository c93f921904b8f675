# 42. A client whose token was revoked reported silence

**Found by** a test of real processes, on a crowded machine.

**How it showed.** On a crowded machine, `a_revocation_is_in_force_on_open_connections_by_the_time_that_it_is_answered` failed once: its payment waited a minute and ended in `Silence`, not `Denied(Revoked)`.

**The cause.** The node had already closed the client's connection. A call whose leader hangs up waits unsent until some node answers an inquiry about that leader. Every node denied the inquiry, and a denial was ignored.

**The fix.** When the leader denies an inquiry, or another node says that the token is revoked, the waiting calls are sent there, and end with the denial.

**The test.** `a_client_whose_connections_were_closed_for_its_revoked_token_is_told_why` in `crates/pennyrail/tests/processes/revocation.rs` waits for the connections to close before it pays.

**What it cost.** Nothing.

**What was tried to break it.** The test pays three times, so that later calls meet the doubt that the first has left.
A second reader also paid with the leader killed, with it deaf, and with only one follower left. Each call was denied within half a second.
