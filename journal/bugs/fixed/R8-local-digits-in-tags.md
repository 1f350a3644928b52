# R8. On a machine set to Arabic or Persian, a write that committed gives an error
Status: fixed
Found by: an independent tester (a model), on the design
Test: `LocaleTest.aMachineThatHasDigitsOfItsOwnSendsPlainCounts`

Under an Arabic or Persian locale, `String.formatted` wrote `INSERT 0 ٢`, which pgjdbc could not read, after the commit. Numbers go into keys and generated SQL in the same way, so the fix is one line for all of them:
`Main` sets the root locale before anything else runs.
