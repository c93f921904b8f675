# 406. A damaged spare link blocked a sound fence

**Found by** independent testing of the operator's tools.

**How it showed.** With the nodes off, `fence` and restores failed, though the fence's third place was sound.

**Cause.** They find the fence only by the archive's latest link, which only nodes mend.

**Fix.** They take the address from the damaged copy, and go on if that place has a sound link of the same number which names it.

**Test.** `a_damaged_spare_link_still_leads_to_a_sound_fence`, which fails without the fix.

**Cost.** None.

**What is left.** If the address itself is damaged, a node that is given `--fence` must run once, or the link must be copied by hand.
