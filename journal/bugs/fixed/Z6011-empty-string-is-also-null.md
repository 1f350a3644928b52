# Z6011. In a column that is empty in every row, a value shows as '' while IS NULL is true
Status: fixed
Found by: a reviewer (a model), from the manual's own caveat; shown by an independent tester (a model)
Test: `FileColumnsTest.aUseThatDependsOnWhetherAnEmptyStringIsNullNeedsAType`, `FileColumnsTest.emptyStringsInAColumnWithoutValuesFitAnyUse`

An empty string is a value in a column of text, and NULL in any other. A column that has only those does not show which it is, and each use guessed for itself.

Either single answer is wrong for somebody: `''` makes Salesforce's open cases look closed, and NULL changes a body that was empty. So the value is `''`, a cast to another type gives NULL, and a use that depends on the choice fails with 42P18 while it is bound.
The error names the cast and `text_columns`. A column of real NULLs, and one whose type the table has learned, are not affected.

The cost is that `IS NULL`, `coalesce`, `count`, `min`, `max` and comparisons of order need that declaration for such a column.
