# A3. A failed model call prints rows that the user may not read
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.aFailedCallQuotesOnlyRowsThatTheUserMayRead`

With UPDATE or DELETE but no SELECT, a failed call's error quoted the target's row. It also quoted rows under a view from a schema that the user may
not use. Whether to quote was decided from views' needs alone.

A row is now quoted only if the user may read every relation whose rows pass through the statement, by its grants and its schema's. One who may read
the target still sees the row's file and position in the quote.
