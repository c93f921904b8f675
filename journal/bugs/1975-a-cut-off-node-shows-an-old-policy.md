# 1975. A node that is cut off shows an old policy

**Found by** independent testing on real processes. No order is undone, so promise 28 holds. To show what the node knows is a cost that the fix of bug 520 chose, but the manual did not say so. It now does.
