# Z2711. The audit keeps an erased row's text
Status: fixed
Found by: an independent reviewer (a model), on the caveats of the manual
Test: `FailedRowTest.theErrorShowsTheRowOnlyToSomeoneWhoMayReadIt`

A row was refused, deleted and vacuumed. `system.audit` kept the start of its text for 90 days, since it stored the error that the client got.

**Fix.** A statement's record, and so `system.queries` too, ends that error after its reason. That also drops the gateway's words, which may repeat the text. The client gets all of it, and so does a job's own record, which `DROP JOB` erases. The test was seen to fail first.

The cut goes by the message's wording, since an error crosses nodes as a code and a text only. Records that an earlier release stored stay until `audit_retention`.
