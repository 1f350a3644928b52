# Z920. A padded month compares as text in parameters, unions and aggregates
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `FolderColumnsTest.aPaddedMonthIsANumberWhereverItIsUsed`, `PathColumnsTest.onlyAPartOfADateLosesItsPadding`

A regression from the first fix of Z536, never released. Over `month=01` to `month=12`, `month = $1` with the string "6" found nothing, and `month < $1` with "7" found all twelve.
Quoted numbers went wrong likewise in `= ANY`, and after `coalesce`, `UNION`, `lag`, `max` or a materialized view.

The column was text with a mark that let the binder cast it, and each of those lost the mark. The mark is gone, and a part of a date is a `bigint` again. See [the decision](../../reading-files-unchanged.md).
