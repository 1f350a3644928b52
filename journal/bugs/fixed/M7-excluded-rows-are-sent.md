# M7. Rows that a plain join or IN excludes are sent to the model
Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aSubqueryAsksOnlyAboutRowsThatAPlainJoinKeeps`

**How it showed.** A view had an `EXISTS` with a call in its select list, and was joined to a table of allowed ids. The other rows' texts reached the
gateway too. So did they from such a subquery in a left join's `ON`.

**Cause.** The calls stay in the mark join that the subquery becomes. `RaiseCostlyExists` lifts only semi and anti joins above cheap ones.

**Fix.** `RaiseCostlyExists` lifts mark and scalar joins too, with the values and filters that use them, and also above a plain `NOT IN`. Nothing can be lifted out of a left join's
optional side, so there `SkipUnjoinedGroups` first keeps the rows that have a partner, which reads the other side twice. The test failed with "expected: 3L but was: 100L".
The same goes for the sides of a join on an answer, which a subquery in such an `ON` becomes: it made 100 calls, and makes 25.
