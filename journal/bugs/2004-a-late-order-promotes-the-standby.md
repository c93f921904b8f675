# 2004. A late order promotes the standby

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** One write of `promote` arrived 30 s after Ctrl-C. The healthy primary was fenced, and confirmed payments were lost.

**Cause.** Any change of the order counted as a sign that its command ran.

**Fix.** Each report has a version, and an order repeats that of the last one which its command has read. The standby acts on it only within 5 s of sending that report. It gives the order up after six more reports, so a stall of its own only pauses the work. A finished promotion is also noted once, where no late report undoes it.

**Tests.** `an_order_that_arrives_late_does_not_stand`.

**Cost.** A killed switch-over is called off after about 7 s, not 5.
