# Z3010. Seconds after a worker is killed, a query gets replaced answers
Status: fixed
Found by: an independent tester (a model), on a record of stored answers under faults
Test: `ReplacementsTest.anAnswerThatIsReplacedWhileItIsReadFromTheStoreIsNotUsed`

Up to 59 of 300 rows got the old answer. A look-up waited for the store, while its worker loaded a peer's newer answers and dropped that peer's claim. It then asked nobody, and used what it had read.

A look-up now starts over if a claim on its shard was dropped since it began. A read of the store also follows the index to any newer answer. The test covers only that second guard. Its test was not run against the old code.

An independent tester (a model) then ran the finder's script, which passed, and tried nothing new.
