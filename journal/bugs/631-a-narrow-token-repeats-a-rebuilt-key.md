# 631. A narrow token releases large holds by repeating a rebuilt payment

**Found by** independent testing of the fixes of bugs 558 and 578.

**How it showed.** A token for up to 10 repeated its rebuilt fare as a capture, and so released two holds of 400.

**Cause.** The check of a hold's amount was skipped for every repeat, though that of a rebuilt debit ends a hold.

**Fix.** Such a repeat is checked like a new capture, which costs nothing. A token may still release in that way what it may release anyway.

**The test** is `a_narrow_token_releases_no_large_hold_*`. The script is `narrow_rebuilt.py` in `scripts/salvage`.
