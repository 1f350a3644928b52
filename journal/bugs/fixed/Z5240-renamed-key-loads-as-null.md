# Z5240. A key that is renamed in JSON or Parquet loads as NULL
Status: fixed
Found by: an independent reviewer (a model), on the design of later loads
Test: `FileColumnsTest.aRenamedColumnFailsEvenIfOnlyAConditionReadsIt`, `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

After files with `id, body`, an `only_new` load took files with `id, text`, stored NULL for `body`, and recorded them. Only CSV headers were compared.

Each header, schema and object is now [tested](../../columns-by-name.md). A Parquet file is tested before its row groups are pruned, since a filter on the missing column would skip it unopened.

**Cost.** A load whose objects omit a key that it reads needs `optional_columns`, at the latest when a new key appears.
