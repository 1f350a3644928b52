# Z2014. A job commits rows that a REVOKE has hidden
Status: fixed
Found by: an independent reviewer (a model), reading the journal
Test: `WithdrawnAccessTest.aRevokeStopsAJobWhoseViewSeesTheGrantInACatalog`

A view showed rows only while `information_schema.tables` listed a table to its reader. A job over it committed 8 s after that grant was revoked.
Reading a built-in table through another's view made only the reader's groups count. Now their grants on tables, functions and schemas count too, unless the table is only about roles.
So any `REVOKE` from that user stops such a job.

No tester has tried to break the fix yet.
