# Z4120. After a cancel or a LIMIT, no call is sent for up to 44 s, though the token limit has room
Status: fixed
Found by: an independent tester (a model), on the fix of Z2022
Test: `SpareTokensTest.thoseOfUnansweredRequestsTakeRoomButNoTime`

Another session's one call waited three times as long as the cancelled query's answers took. It had waited 0.4 s.

**Cause.** [Z2022](../Z2022-denser-texts-pass-a-token-limit.md)'s fix settled an unanswered request at a token for each byte. The pacer booked that as a debt, as in [Z270](Z270-spare-tokens-upset-the-pace.md).

**Fix.** Such a request is settled at its estimate, and `keepSpare` leaves the rest in the minute's window alone. Calls still wait if that fills the window.

In the tester's script, that call now takes 0.5 to 0.9 s on a busy machine. The test was written with the fix, and was not seen to fail.
