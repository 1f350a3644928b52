# Z2111. A REST catalog's row filters and masks are ignored
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `ReadRestrictionsTest.aTableWithAFilterOrAMaskIsRefused`

Iceberg's client drops `read-restrictions`, so all rows came back unmasked. `CatalogReply` sees the whole reply, and refuses such a table with 0A000. No tester has tried the fix.
