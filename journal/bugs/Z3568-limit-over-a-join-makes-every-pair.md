# Z3568. A correlated LIMIT with no equality makes every pair in some shapes
Status: open
Found by: a developer (a model), fixing K17
Test: `AllPairsTest.soItDoesAboveAModelPredicate`

**Cause.** [K17](K17-subquery-makes-every-pair.md)'s fix needed a constant count, right above the join with the outer values.

**Fixed.** The join now also stops at a computed count, and below a union.

**Open.** A model predicate between the join and the LIMIT may reject any number of pairs, so the join cannot tell when a row has enough. The same holds for a second join that comes after it. No fix was tried for these.

The test reads the plan, so that it does not depend on the machine's speed.
