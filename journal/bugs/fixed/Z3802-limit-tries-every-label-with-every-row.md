# Z3802. A LIMIT over a join on an answer tries every pair
Status: fixed
Found by: an independent tester (a model), on the core
Test: `CandidateJoinTest.aJoinWhoseOnlyKeyIsAnAnswerIsHashed`

**How it showed.** Counting 10,000 tickets under 26 labels, by a left join on `ai_classify`, took 124 s with `LIMIT 20`, and 4.2 s without it. 0.4.0 took 3.2 s. All three made 10,000 calls.

**Cause.** [Candidates](../../candidates-first.md) are listed before any answer is in, so an answer is no key for them. Up to 100 pairs for each row counted as affordable, and each label tried all the tickets in one driver.

**Fix.** A join that could hash an answer has its pairs tried only if there are at most 1,000, or two for each row of its sides. Otherwise it is computed by itself, as a hash join.
`answer IN (a plain list)` is still tried, since each row stays one candidate. The tester's two queries now take 1.5 s and 2.5 s, against 2.1 s and 2.5 s on 0.4.0.

**Cost.** A LIMIT stops the calls of such a join only where its rows can stream, as in 0.4.0. That is a case of [Z3581](../Z3581-plans-without-candidates.md).
