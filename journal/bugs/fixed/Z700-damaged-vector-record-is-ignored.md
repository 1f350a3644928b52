# Z700. A damaged record in `vector-spaces/` lets two models' vectors mix
Status: fixed
Found by: a reviewer (a model), by reading
Test: `VectorSpaceTest.aDamagedRecordOfAModelsVectorsFailsTheStatementAndIsNamed`

`VectorSpaces` took every failure for an outage of the store, logged it, and accepted whichever vectors came. Now a record that exists and cannot be read fails the statement, and the error names the file.
`CLEAR MODEL CACHE FOR MODEL` deletes it.

While the store takes no write, a worker that has not yet read the record still accepts the vectors that it has paid for.
