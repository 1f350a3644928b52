# Z6059. Quarantine remembers a file that it could not judge as sound, and keeps a mended one
Status: fixed
Found by: a reviewer (a model), from the code; the mended file (Z6208), by an independent tester (a model)
Test: `QuarantineTest.aLookWithoutAVerdictIsNotRememberedUnderOtherOptions`, `QuarantineTest.aFileThatIsMendedAsItWasLoadedLeavesTheQuarantine`

A look that ended in a doubt was remembered under a key that left out `lossy`. After the advice to add that option, a damaged workbook failed the load. The key now has every option.

A loaded file that was sent again cut off, and then whole, was passed over as unchanged, so it stayed `quarantined`. Forgetting it for that reason doubled its rows. The load that finds it unchanged now records the end of the quarantine.
Recording the file as loaded again was rejected: beside a racing `FORGET FILES`, that would have kept its rows out for good. The cost is one more field in the record.
