# 1670. A seal's closing parcel went through a follower, and behind gossip

**Found by** the simulator's tests of a seal on machines that become 400 and 1,000 times slower, when a change to the commit path drew their timing again.

**How it showed.** The range was still sealed after 2 s (promise 7).

**Cause.** A call to a group goes to the member that last answered. After one slow answer from the receiver's leader, that was a follower, which relayed every later parcel.
So the closing parcel waited for one more node's turn. In one seed the follower had not heard its leader for 100 ms, and refused it, while the giver was in a turn of seconds.
Packets also left in the order of their addresses, so the parcel and its entries followed gossip and questions about the time, at 60 to 150 ms each.

**Fix.** What a seal packs also goes straight to the receiver's likeliest leader, if calls go elsewhere. A turn sends a sealed parcel first, and then Raft's packets.
The order alone mended neither test.

**Test.** Those two, unchanged. [Bug 1320](1320-shipping-lengthens-a-starved-seal.md) still shows.

**Cost.** One more packet for such a seal.
