# Z3045. Changing an API key sends the rest of a job live
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `BatchApiContractTest.aKeyThatHasJustBeenReplacedIsNoRefusal`

An upload within the second for which a worker keeps the old key got 401, which counted as lasting. The key file is now read again at a 401, and a changed key means another try. Its test was not run against the old code.
