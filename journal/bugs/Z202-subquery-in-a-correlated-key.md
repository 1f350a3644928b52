# Z202. A correlated key that holds a scalar subquery tries every pair
Status: open
Found by: a developer (a model), trying to break the fix of Q1
Test: `HashSoundKeysTest.soTheyDoUnderALimit`; the fixed part: `MovedCallsTest.aKeyThatLooksUpARowIsHashedBesideACall`, `GuardedKeysTest`, `CornersTest.aKeyThatAddsASubqueryToAnOuterColumnIsHashed`, `CornersTest.thatSubqueryFailsOnlyIfARowReachesIt`

**How it showed.** On 200,000 rows, `EXISTS (SELECT FROM big b WHERE b.id = a.id + (SELECT ...))` was cancelled after 3 s. So was one whose subquery looks up a row by a column of `a`.

**Cause.** The inner subquery is joined to the rows of `b`. One side of the equality then uses both tables, and it is no key.

**Fix.** `ComputeKeysOutside` computes that side of the equality for the outer rows, where the subquery has no other key. It does so only if an inner row passes the subquery's plain conditions, so it still
fails only if a row reaches it. The `EXISTS` and `LATERAL` tests were cancelled after 20 s. Such queries now take under a second.

**Cost.** One more read of the inner table, up to its first row that passes.

**What failed.** The first version also moved a look-up that can find two rows away from a model predicate, or another subquery, that protected it, and two new tests failed with 21000.
It did the same below a `HAVING` ([Z483](fixed/Z483-moved-key-loses-a-higher-condition.md)).

**A second fix.** For such keys, `HashSoundKeys` tests each outer row for whether its key computes. Those rows get a hashed copy of the subquery. Only the others run it as written, behind all that protects it.
The test on 200,000 rows beside a model predicate now passes. It costs a second copy of the subquery, and up to three more of the look-up.

Applied everywhere, that rule hid the outer rows from a join above them, and from an `IN` beside them. Generated queries then asked about 36 rows in place of 2, or failed with 21000. Under a `LIMIT` one asked about 35 in place of 16. It no longer applies there.

**Open.** A key that can fail, and that a model call, a `HAVING` or another subquery may protect, still tries every pair:

- under a `LIMIT`, a join or an outer `WHERE`, beside another subquery, in a nested or shared query, or in `LATERAL`;
- if the look-up's own rows can make it fail, as by a cast;
- in a statement with random answers, `agreement` or `recall`.
