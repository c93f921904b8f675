# Bug 5: the cure for `shard_outdated` sets the latest folders aside

## How it showed

An operator did as status advised: stopped every node, and put the latest folders back. Each node called its folder an old copy, moved it to `rejected-1/`, and waited to join. The project's own test
had rebooted the machines in between, which the guide does not ask for.

With that reboot, but with some other node still up, the shard stayed unreachable while status said that all was well.

## The causes

1. A witness accuses any log that ends in the boot before its own. When its own boot began on an old copy, the latest folder usually ends in that same earlier boot, only further on.
2. The old copies elected leaders, and published routes. The latest folders then elected another in the same term or an earlier one, whose route could not displace those.

## The fix

1. The witness keeps the record at which its boot began, and accuses only a log that goes no further. The release before reads the longer witness, and a shorter one accuses as it always did.
2. A leader in doubt gives term 0 in its route. That also spares a library client, which keeps its routes though every node is stopped. If an operator has overruled the doubt, the route has its true term:
   a leader that hears of it then steps down to that term, so that the next election passes it.

## The tests

- `the_latest_folder_is_not_set_aside_after_a_boot_on_an_old_copy`, in `crates/disk/tests/recovery/witness.rs`.
- `rollback::the_latest_folders_serve_again_when_they_are_put_back_as_status_advises` follows the guide.
- `rollback::a_node_and_a_caller_that_stayed_up_find_the_latest_folders`, and the same `_though_the_old_ones_were_let_serve`.

## What it costs

The witness has 64 bytes, and had 56. A copy that holds a write which a power cut then lost is now unvouched, where it was set aside.

## What it does not cover

Old copies that an operator has let serve can split, merge and replace replicas. Their routes then outrank any of the latest folders', so every node must be stopped, as the guide says, and library clients started again.
