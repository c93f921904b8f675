# 337. A revoked token works in corners, and a narrow one closes large holds

**Found by** a review of the known issues, on `158f405f`. The guide admitted each case. Two are fixed, and the rest are open.

**A drill's controls** took an admin's token at a node that had missed its revocation. They now ask a majority first, as status does. The cost is that only the nodes' secret heals a node that is cut off.
`f5b6c04e` took only that secret at all times, which also stopped drills that cut nothing. The test is `assert_only_the_secret_sees_status`, in each of its callers.

**A token with a small `--max-amount` released a larger hold**, or captured 1 and so freed the rest. The ports judge a request alone, and it does not state the hold's amount. The leader now compares the two.
The cost is that a token which captures needs a largest amount as high as the hold. The test is `a_gate_closes_no_hold_above_its_largest_amount`.

## What is left

- The leader judges by the holds that it has applied. So a request that names a hold's key while its opening is still being committed passes. To end that, the entry must carry the token's limit.
- A leader that a revocation names as unconfirmed may still commit the token's payment (bug 18). Asking a majority after each pause was considered, and not built. It adds nothing where the others have elected a new leader,
  and nothing for a shard of one replica. The fix is to put the token in each entry and the revocations in each shard's log.
- A node that cannot read an ancestor's revocations serves meanwhile (bug 87). To take no token until then would let an old archive's loss stop the ledger for good.
- A token without `read` learns a balance by paying, which a gate's display relies on, or by trying holds.
