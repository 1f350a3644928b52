# M11. A refresh keeps pieces that are out of date

Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MaterializedViewsTest.aRefreshDoesNotKeepADroppedColumnsValues`, `ReuseTest.nothingIsKeptThatReadsTheTimeOrDrawsANumber`

A column of our own table that was dropped and added again kept its values in a view, and a text `'now'` that was cast to a time
kept its old time.

The field ids of [J2](J2-refresh-keeps-stale-pieces.md) cure the first. For the second, `TimeReads` takes any cast of text to a
date or time to read the clock.

Cost: a view with such a cast always refreshes in full.
