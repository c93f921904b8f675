# 128 separate machines, again

**The questions.** One machine cannot answer them: its nodes share a scheduler, and a packet between them costs next to nothing.

1. With [bug 1732](../bugs/1732-payments-that-wait-for-minutes.md) and 1730 fixed, does [the failed run](128-machines.md) keep every promise, with a commit p99 of 45 ms before its faults?
2. Why has one ledger 3.7 times the control's p99? The suspects are that bug, callers that go through gateways, forwarders whose hosts are busy, and the control's statistic.

The aim names 128 machines, and a smaller cluster has shorter paths and fewer bad hosts.
