# Z1540. An indexed join inside a negation gives false rows
Status: fixed
Found by: an independent tester (a model), on the vector index
Test: `VectorIndexTest.whatAMissWouldFalsifyStaysExact`

Only a join's own kind decided whether it could miss pairs. An inner join below `NOT IN`, `EXCEPT` or an outer join used the index, and so did `LEFT JOIN LATERAL` and `NOT EXISTS` with a `LIMIT`, which are planned that way.
At `vector_recall = 0.01`, 3,816 rows were said to have no partner, where 3,414 had none. The notice was given, but it speaks only of missing neighbours.

A join within a distance now stays exact wherever the plan above it looks for absent rows.
