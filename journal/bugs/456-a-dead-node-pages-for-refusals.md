# 456. A node that had stopped paged for refusals

This is a second number for [494](494-a-stopped-node-pages-for-refusals.md), which has the cause, the fix and the test. `false_page.py` in `scripts/fence` showed it with a real Prometheus.
