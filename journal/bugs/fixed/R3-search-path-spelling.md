# R3. `search_path` finds another schema than PostgreSQL's

Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `RebindingTest.theSearchPathIsReadAsPostgresReadsIt`

`set_config('search_path', 'Acme, public', false)` did not fold the name, `SET` dropped the quotes of `"x,y"`, and the place of
`pg_temp` and `pg_catalog` was ignored.

The parser now quotes each name, the setting is folded when it is set, and `Names` honours both places. Reading folds nothing, so
a path that the earlier release stored without its quotes leads where it did. As in PostgreSQL, `SET search_path = 'a, b'` now
names one schema.

With `pg_temp` first, a new table is now temporary. A tester of the fix saw a job's table vanish with its session that way, so `SUBMIT JOB`
refuses it with 42P16 unless the text says `TEMPORARY` (`JobNamesTest.aJobsTableIsTemporaryOnlyIfItsTextSaysSo`).

`SqlParserTest` expected the quotes to be lost, and now expects them kept.
