# Z4242. A column that was renamed under 0.4.0 goes on loading as NULL
Status: fixed
Found by: an independent tester (a model), on the checks after an upgrade
Test: `LoadRecordTest.aColumnThatNoFileHasHadSinceTheUpgradeIsNullOnlyIfItIsOptional`

This is [Z2152](Z2152-later-header-is-not-checked.md) on an upgraded table. 0.4.0 loaded `i,s` and then `i,txt`, and stored NULL for `s`. After the upgrade, further files of `i,txt` did so too, with no error.
0.4.0 kept only all the columns that a pattern has had, here `i,s,txt`, and the header adds none to those.

**What is fixed.** The first load after the upgrade fails with 22P04 if its statement reads a column that the header lacks, and does not read the later name that stands in its place.
`aColumnThatWasRenamedBeforeTheUpgradeIsNotReadAsNull` was seen to fail first. A tester then found [Z4420](Z4420-check-of-renames-sees-one-scan.md) and [Z4421](Z4421-rename-after-another-change.md).

**What is left.** If the renamed column was the last, and others have been added since, the record is `i,s,txt,z` and the header `i,txt,z`. Dropping `s` leaves exactly the same, and such a load is right.
Only the old files could tell, and users delete those; reading the ones that remain was not tried. A rename back to an earlier name is missed too, and so may be one of several if another's new name is read. A load that picks its files by a model's answers is not checked either. [The data checks](../../../docs/operate/upgrading.md#comparing-a-table-with-its-files) find the NULLs.

**Cost.** A load that reads a dropped column needs `union_by_name => true` once, if it leaves a later one unread that could be its new name: one that ends the header, or stands before an older one.

**Fixed in 0.6.0,** which no longer tries to tell a rename from a drop. A load that reads a column which [only earlier releases have seen](../../columns-by-name.md#feeds-of-earlier-releases) fails until `optional_columns` names it.
