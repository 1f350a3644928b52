# Z2650. Files of one name share their draws
Status: fixed
Found by: an independent tester (a model), on estimates and indexes
Test: `EstimatesTest.filesOfOneNameAreDrawnApart`

Over 365 files named `day=N/part-0.parquet`, a share of a third was estimated as 0, and a proxy missed its agreement.
A draw hashed only the last part of a path, so that it survives a restore. Row n of every file then had the same draw.

Samples now hash the whole path for other engines' tables, and for Parquet files among which a name repeats. Those sources get another sample once.
All others keep theirs. The keys of random answers (`OriginDraws.answerKey`) stay as they were, since changing them would replace views' stored answers. That left [Z4200](Z4200-files-of-one-name-share-random-answers.md).

No tester has tried to break the fix yet.

Fixed later: [Z3191](Z3191-repeatable-sample-of-one-name.md). A REPEATABLE sample takes the same rows from files of one name.
