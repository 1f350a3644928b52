# Z1681. An indexed search fails on a vector that no row needs
Status: fixed
Found by: an independent tester (a model), on the vector index
Test: `VectorIndexTest.aSoughtVectorThatCannotBeComputedFailsOnlyASearchWithRows`

Under `vector_recall`, the sought vector is computed first. A subquery of several rows, or one that divided by zero, thus failed a search of no rows, which the exact search answers.

After an error that the data causes, the statement now runs without indexes.
