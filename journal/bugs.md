# Bugs

## A unanimous election could straddle a rollback

- **Symptom:** two leaders commit different entries at one index, with one old disk. X asks for votes in term 5, gets
  Y's, and is paused. Y wins term 6 and commits with V. V is rolled back, gets X's delayed request, and grants it. X
  wakes, wins unanimously, and commits with V.
- **Found:** by review.
- **Cause:** Y's vote was older than what V forgot, so it could not object on V's behalf.
- **Fix:** an unvouched voter votes only if the request names its present run, which the candidate learns from the pre-
  vote.
