# F2. Two upserts of one key both insert it, if they compare any other column of the target
Status: fixed
Found by: an independent tester (a model), reproducing a reviewer's suspicions
Test: `ConflictsTest.anUpsertLosesToEveryRowThatItWouldHaveFound`

Two upserts do not conflict if their files' ranges are apart in a column of the key. `LookUpKeys` took every `=` on a column of the target, anywhere in the statement,
as part of the key. A subquery on `t.team` made the key (id, team), so two rows with one id and two teams both committed.

A column now counts only if both hold. The equality must be one that a row of the table has to pass to have any effect, which is found by going down the plan
through filters and joins. And its other side must be the very value that the statement inserts in that column. Anything else leaves the column out, which can only add
conflicts. An upsert that compares a column with a constant that it also inserts now has a key, which it lacked before.

The first version missed that a value is put into its column by `ASSIGN`, not `CAST`. The existing tests of upserts that must not conflict showed it.

A tester then found that upserts of different keys through `UNION` or `DISTINCT ON` had begun to conflict, and both now keep their keys. One that looks rows up by a `FULL JOIN` has no key,
since the table's other rows come through it too.
