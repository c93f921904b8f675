# 1154. A reinstated partial refund is told another `refundable`

**Found by** independent testing, at `6c90eada`.

**How it showed.** Two lost partial refunds of one payment were sent again in the other order. One of 162 had been told `refundable` 283, and was now told 84. One of 199 had been told 84, and was now told 246. The money was right.

**The guide was wrong,** and the code is unchanged. Like a balance, that figure follows the order in which requests are reinstated. The guide and promise 35 now say so.
