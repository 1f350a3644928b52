# Z261. A join of three grouped parts with calls fails with XX000
Status: fixed
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `MovedCallsTest.threeGroupedPartsAskOnlyAboutTheGroupsThatAllHave`, `RandomCallsTest` (many parts)

**How it showed.** "a variable is used where it is not computed", first in a generated query, and then in a plain join of three grouped subqueries. A join of three windows made 300 calls where 60 are needed.

**Cause.** The fix of [M12](M12-subqueries-multiply-the-plan.md) restricts each part by a copy of the whole join, which includes that part. Both sides of the key were renamed to the copy's variables.

**Fix.** Only the partner's side is renamed. No generated query of the tests had three such parts, so they have a family of their own now.
