# Z2512. PostgreSQL's enum is compared by its labels
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresCatalogTest.anEnumIsOrderedAsOnItsServer`

For low, normal, high and urgent, `p >= 'high'` kept all four, since an enum is read as text.

Refusing orderings would have broken `GROUP BY p ORDER BY p`, and a type of our own would reach every layer. So the source carries the labels, and `RankEnums` puts a label's rank into comparisons, sorts, windows and extremes. It follows values through subqueries, unions, `CASE` and `coalesce`.

Such a comparison is no longer sent to the server. A job fails with 55000 if the labels change before it starts. An enum in an array, or beside other text, is still ordered as text, as is one in a job that 0.4.0 accepted. An independent tester (a model) then found Z3300 and Z3304.

Fixed later: [Z3189](Z3189-enum-in-an-array.md). PostgreSQL's enum is ordered as text in an array.
