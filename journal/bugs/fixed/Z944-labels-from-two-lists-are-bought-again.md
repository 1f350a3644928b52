# Z944. Labels that join two collected lists are bought again after `OPTIMIZE`

Status: fixed
Found by: an independent tester (a model), on collected lists
Test: `CollectedListsTest.aCollectedQuestionHasTheKeyOfOneThatIsWrittenOut`

`ARRAY(SELECT ...) || ARRAY(SELECT ...)` counted as two lists, and so got no sorted copy. Its key differed from the last release's, and changed with its tables' files.

**Fix.** Lists that are all in the labels are each sorted, since the model never answers with a label's position.
