# Z2714. Three rare expressions differ from PostgreSQL
Status: fixed
Found by: an independent tester (a model), on the manual's caveats
Test: `DialectTest`, in `times.sql` and `unsupported.sql`

- A time in the hour that `MSK` skipped in 2011 was read with the old offset, as for a place. An abbreviation takes the new one.
- A `time` with a place's zone and no date was accepted. It is now invalid, unless that zone never changed.
- A back reference to a group in an earlier alternative can never match. If that alternative matches the empty text at the very end, PostgreSQL finds no match at all, and we found one.
  Ours follows from the pattern, so PostgreSQL's answer was not copied. Such a pattern is refused with 0A000.

The new lines of the tests were not run before the fix. An independent tester (a model) then tried a few statements, and found no fault.
