# The last check of format 6

The final code is that of `0a0682d9`, with one later change to the drill's judge. The results are being recorded.
