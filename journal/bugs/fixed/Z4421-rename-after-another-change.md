# Z4421. A column that was renamed under 0.4.0 loads as NULL if the header had changed before
Status: fixed
Found by: an independent tester (a model), on the fix of [Z4242](Z4242-rename-before-the-upgrade.md)
Test: `LoadRecordTest.aColumnThatNoFileHasHadSinceTheUpgradeIsNullOnlyIfItIsOptional`

After `i,d,s`, `i,s` and `i,txt`, or `i,z`, `i,s,z` and `i,txt,z`, a load that read `s` stored NULL with no error. The check compared the record and the header at one index, which an earlier drop or addition shifts.

`Rename` now goes by the order in which the names came. The tester's three cases were seen to fail first. A first try passed them, but the tester's script still lost values where the statement also read the column after the renamed one. What the record cannot show is still Z4242.

**Cost.** A drop and an addition can leave the same record. A load that reads the dropped column, and not the added one, then needs `union_by_name => true` once.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
