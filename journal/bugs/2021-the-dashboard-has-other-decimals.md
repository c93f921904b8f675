# 2021. The dashboard showed eight currencies 100 or 1,000 times too large

**Found by** independent testing of ordinary use, on `0765af22`. **Fixed.**

**How it showed.** 123456789 was shown with no decimals in IDR, HUF, COP, PKR, ALL, LBP, MMK and IQD.

**Cause.** The page asked `Intl`, which has the decimals of CLDR. Those differ from ISO 4217's, and between browsers.

**Fix.** The page has its own table. Its decimals are those of `java.util.Currency` in OpenJDK 17.0.15, for the codes in Debian 12's `iso-codes`, and for XCG and ZWG. UYW, which Java lacks, was added from memory.

**Cost.** A code that is newer than the table, or long withdrawn, is shown in its smallest unit until the viewer chooses.

**Test.** `the_dashboard_shows_amounts_with_the_decimals_of_iso_4217`, which was seen to fail without the fix.
