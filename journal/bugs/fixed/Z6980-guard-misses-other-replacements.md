# Z6980. Some replacements still got past the guard of random answers
Status: fixed
Found by: an independent tester (a model), who tried to break the fix of [Z6400](Z6400-replaced-view-loses-random-answers.md)
Test: `RandomAnswersOfViewsTest.aReplacementThatWouldLoseAnswersIsRefusedBeforeAnyCall`, `rowsKeepTheirAnswersWhenTheirKeysAreWrittenOtherwise` and `exceptWherePicksKeptAnswersAndExcusesNoOthers`

| id | what replaced or mixed up answers | fix |
|---|---|---|
| Z6980 | Dropping a union's middle branch, swapping branches that differ only in their outputs or whose filters were edited too, or adding a first row to `VALUES` | A branch is also known by what it gives the call, and a list's first 200 rows are recorded. A move is refused, and so is a replacement that edits two branches of one table |
| Z6981 | A new join, if the text's expression changed too and no text did | The keys are compared whenever the call keeps its model, a column and an input |
| Z6982 | Reordering two joins of one table that the call does not read | A reading is also known by its joins' conditions |
| Z6983 | Dropping or swapping branches that each have the same call | A call is also known by the columns beside it. Any tie with a dropped call is refused |
| Z6984 | A later `EXCEPT WHERE` left a kept random answer in place | It takes the picked rows out of the table |
| Z6985 | Any `EXCEPT WHERE` turned off the check that some row keeps its answer | The check counts the rows that are not picked |

The first four have one cause: the descriptions were too coarse, and a tie was broken by the written order. They had been kept coarse so that no ordinary refresh is refused. The stricter test of edited branches therefore applies only to a replacement.

**What it cost.** More replacements are refused that would have lost nothing, such as one that moves the line between two branches. `KEEP ANSWERS` is their way on.
