# Z2017. A console page outlives a change of password, and can cancel a new job of the same name
Status: fixed
Found by: an independent reviewer (a model), on the journal and the tests
Test: `ConsoleTest.aNewPasswordEndsAccessToARunsRows`

Asking after a run must not read the store (Z160), and so checked no password. It now checks the catalog as its coordinator last read it.

The console checked a job's id and then cancelled by name. It now cancels by that id. A scheduled job still goes by name, since its schedule has no other identity. No test hits those milliseconds. No tester has tried the fix yet.
