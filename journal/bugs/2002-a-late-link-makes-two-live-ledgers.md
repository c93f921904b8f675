# 2002. A late link makes two live ledgers

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** A promotion and then a switch-over were interrupted. A later promotion served after 1 s instead of 22, and both clusters paid one balance.

**Cause.** All attempts share the new fence. The switch-over's link, with no wait, was still on its way. The last attempt found the link that it wanted, wrote none, and so left that number free.

**Fix.** Each repeated attempt writes a link of its own, which can only lengthen the wait. It is shortened only afterwards, from the link that has closed the old fence. `init --restore` shares the code. See [late writes](../decisions/late-writes.md).

**Tests.** `no_late_write_of_an_earlier_attempt_shortens_the_wait`.

**Cost.** One or two more links in a repeated attempt. If that is killed just after the closing, the longer wait stays.
