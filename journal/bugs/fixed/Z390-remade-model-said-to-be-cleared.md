# Z390. A statement whose model is dropped and created again is told that its answers were cleared
Status: fixed
Found by: an independent tester (a model), as a lead
Test: `RenewedAnswersTest.aModelThatIsMadeAnewInOneCommitIsNotSaidToBeCleared`

After `DROP MODEL` and `CREATE MODEL` in one transaction, a running statement found the name with another generation, and failed with "were cleared while in use", as the test's job did. Nobody had run `CLEAR`.
It now compares the model's first generation too, and names what happened. The code stays 40001, since running it again helps.
