# Z24. Small differences from PostgreSQL in catalogs, `set_config` and COPY
Status: fixed
Found by: an independent tester (a model), on clients and catalogs
Test: `CornersTest.anEncodingHasPostgresqlsCharacters`, `ForeignIcebergTest.anEncodingThatCannotBeReadIsNotCalledDamage`, `DialectTest.cornersAgree` (catalogs.sql), `ClientsTest.psqlPrintsWhatItDoesForPostgres`

`to_regclass` and its kin matched a list of spellings, and now parse the name. `pg_depend` and `pg_rewrite` have materialized views, and `information_schema.tables`
does not. `set_config` with NULL resets the setting. `now` as a loaded time is refused with 0A000, as `today` is. The columns of `FORCE_NULL` and its kin may have commas and spaces.
Parquet's `BYTE_STREAM_SPLIT` on integers gave XX001, and now gives 0A000.

**Encodings.** The wave dash gave `[12316], where PostgreSQL has [65374]`. All two-byte codes of ten East Asian encodings were compared with PostgreSQL 16.
EUC_JP differed in 8 codes, and BIG5 in 267, most of them kana that we read as private-use characters. Each difference is one character for another, so
`RemappedCharset` wraps the JDK's tables, and BIG5's replacements come from the JDK's plain Big5.

Two differences are kept, and the manual lists them. PostgreSQL turns seven codes of BIG5 into U+FFFD, which loses the character. And its GB18030 is the edition
of 2000, which has private-use characters for 19 codes. Ours is that of 2022, which [PostgreSQL 19 adopts](https://www.highgo.ca/2025/08/11/highgos-patch-to-bring-gb18030-2022-to-postgresql/).
