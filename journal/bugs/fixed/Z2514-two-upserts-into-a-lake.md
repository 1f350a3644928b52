# Z2514. Two inserts of what is missing both add a key to a lake
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `OutsideWritesTest.twoInsertsOfWhatIsMissingConflictOnlyOverTheSameKey`

An append never looked at others' commits. Failing on any change would stop a nightly job beside a stream of unrelated rows. So a write that reads its target now uses the rule of our own tables: it conflicts with added files whose bounds overlap its keys, or if the history in between has expired. Compactions do not count.

A statement outside `BEGIN` runs again. A job keeps its snapshot, so it fails with 40001. An independent tester (a model) then found Z3303, whose fix narrows this rule.
