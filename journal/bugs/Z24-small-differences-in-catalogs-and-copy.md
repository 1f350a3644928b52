# Z24. Small differences from PostgreSQL in catalogs, `set_config` and COPY
Status: open
Found by: an independent tester (a model), on clients and catalogs
Test: `CornersTest.eucJpHasPostgresqlsWaveDash`; the fixed part: `DialectTest.cornersAgree` (catalogs.sql), `ClientsTest.psqlPrintsWhatItDoesForPostgres`

**Fixed.** `to_regclass` and its kin matched a list of spellings, and now parse the name. `pg_depend` and `pg_rewrite` have materialized views, and `information_schema.tables`
does not. `set_config` with NULL resets the setting. `now` as a loaded time is refused with 0A000, as `today` is. The columns of `FORCE_NULL` and its kin may have commas and spaces.

**Open.** EUC_JP, BIG5 and GB18030 are decoded by the JDK's tables, which differ from PostgreSQL's in 7, 267 and 19 codes, such as the wave dash. A fix needs tables of our own.
Parquet's `BYTE_STREAM_SPLIT` on integers was reported as damage and not as unsupported, which has not been looked at.
