# 1260. The retry of a hold that a salvage has rebuilt is told another `expires_at`

**Found by** the simulator: `unarchived-salvage` seeds 37 and 58, and 7 more of the next 270, once callers with pockets had changed each seed's course. No release had it.

**Cause.** A capture's credit lets a salvage write its hold's lost opening again. That record is dated at the salvage, and a hold's date was always its record's plus its lifetime. So the key had two answers. With `keep_rest` the hold could also be captured after its first date.

**Fix.** The credits keep the first date too, and the rebuilt opening has it as `Extras::expires`. Dating the record itself back was rejected, since a bucket's records are in the order of their dates. It costs 7 bytes in each credit of a capture.

**Behind it** the same seeds showed a second fault. The salvage ended every captured hold before it made any lost debit, so in the feed a hold's end was not followed by its capture. Each hold now ends with its own debit.

**Tests.** Those seeds, and `salvage::pockets::a_rebuilt_capture_leaves_what_it_had_kept_of_its_hold`.
