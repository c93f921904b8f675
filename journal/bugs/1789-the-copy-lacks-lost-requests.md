# 1789. After a promotion, `backups lost` gives a short list and no warning

**No data is lost by it, but the list is incomplete and exits with 0.** The guide goes on at step 6 of a restore, and step 7 sends the lost requests again.

Build ee4f16ed, unchanged, lease 20 s. The primary is cut from the fence, and serves out its lease. Its archive survives. 56 confirmed payments are lost.

| `backups lost` | result |
| --- | --- |
| the promotion's backup, `--from` the copy | exit 0, **16 of 56** |
| the same, `--from` the primary's archive | "there is no backup" |
| an older backup of the primary's, in its archive (control) | 56 of 56, among others that were kept |

The copy ends when the standby does. The reference says that the command "reads one archive", but no page says what to run after a promotion. A promoted cluster also cannot begin `--paused`, and the guide has callers follow by themselves, so step 7's "before you let callers in" cannot be kept.
A cure: two sentences in regions.md, and a warning when `--from` is a standby's copy.

**Found by** independent testing on real processes. **Fixed:** the command prints what it has, and then fails with that advice. `a_promotion_needs_despite_gap_if_the_fence_cannot_show_*` ends with it.

**A promoted cluster now [holds lost keys back](../decisions/restoring-paused.md#holding-lost-keys-back),** so callers may follow by themselves. `a_standby_that_has_lagged_*` checks that.
