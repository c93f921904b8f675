# 2037 to 2046. Stalls at the limits of size and load

**Found by** independent testing at the limits, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

| bug | how it shows | cause |
| --- | --- | --- |
