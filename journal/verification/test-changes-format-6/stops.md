# Tests that changed with the fixes of stopped shards

| test | change | why it is as strict |
| --- | --- | --- |
| `disks::wait_for_new_voter`, which three tests of real processes use | It also waits for `/readyz`. | Two of them then kill a node, which is promised to be safe only from then on ([bug 1800](../../bugs/1800-a-test-kills-a-node-before-the-new-voter-is-taken-back.md)). No limit has changed, and they now fail too if `/readyz` passes early or never. |
