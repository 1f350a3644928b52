# Z923. A load that is prepared before any file exists fails once one does
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `OnlyNewTest.aParameterGetsItsTypeFromFilesThatArriveAfterItIsPrepared`

With no columns to go by, an untyped parameter became text, and `WHERE n > $1` then failed with 42883 until the statement was prepared again. A loop that polls an empty folder meets this, since drivers prepare what they repeat.

Such a parameter now stays `unknown`, and gets its type at each execution.
