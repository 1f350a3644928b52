# Z5111. One mixed file puts quotes around ids
Status: fixed
Found by: an independent tester (a model), from other systems' reported faults
Test: `FileColumnsTest.anIdIsOneTextWhetherOrNotItIsQuoted`, `LoadRecordTest.theFeedsOfAnEarlierReleaseFoldIntoOneSetOfTypes`

A key that was `5017` in one object and `"5017"` in another became `jsonb`, for all later loads too, and went into a text column with its quotes.

Plain values of mixed kinds are now text, as they already were across files. Refusing the assignment was the other option, but it would have left `team::text` with the quotes.
A `jsonb` that an earlier release remembered no longer binds. A view keeps the type that it was made with.
