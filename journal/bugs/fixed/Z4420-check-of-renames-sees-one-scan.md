# Z4420. The check of renamed columns stops a load that reads both names
Status: fixed
Found by: an independent tester (a model), on the fix of [Z4242](Z4242-rename-before-the-upgrade.md)
Test: `FileColumnsTest.aRenamedColumnFailsEvenIfOnlyAConditionReadsIt`, `LoadRecordTest.aColumnThatIsNotReadStopsNoLoad`

A load of `coalesce(s, txt)` failed with 22P04 after the upgrade if a subquery read the same call with `s` alone. Each scan judged by its own columns. No release had this.

`MarkReadColumns` now tells each scan what the whole statement reads. The numbered repeats of a name, such as `l_2`, are left out of the check, and that case was seen to fail first.
The tester's script showed the others before, and loads them now. It costs one walk over the plan.

The tester also met the error after two dropped neighbours, and after a drop with a change of order. Renames leave the very same record and header, so those are part of Z4242's cost.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
