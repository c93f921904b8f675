# 931. Beside a very slow store, reboots stop payments for over 10 s

**Found by** playing the case of [bug 148](148-a-slow-listing-ends-service.md) again on `7e23de0a`, with a store that takes 3 s for each request.

**Cause.** Probably the requests for [log marks](../decisions/log-marks.md). It has not been traced.

**Traced** on six real nodes, with crews. A mark is two requests in turn, so 6 s. A commit's mark was under way before the voter counted as out, and each step of its replacement then took another, since a crew was recorded only under a settled roster.
Payments waited 14 s, and once over 30. A crew may now be recorded during a replacement, and with the first mark that is due.

**Open.** A first mark that is too early still makes it 12 s.

A shard with [scribes](../decisions/scribes.md) needs no mark for one reboot.

`known_bug_931_*` now shows it in the simulator. To hold out for the rebooted voter would not end it: that winner waits for a reading, which is as slow, and which guards against a rebuild.
