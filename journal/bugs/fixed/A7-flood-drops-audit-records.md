# A7. Any user can make the audit drop everyone's records
Status: fixed
Found by: an independent tester (a model), on access
Test: `AuditLogTest.aFloodOfLongStatementsLosesNoRecord`

Eight connections with a long `query_tag` filled the queue of records, and other users' records were dropped. An early save began only when the queue
crossed 8 MB, so one that ended above that mark was followed by none for 10 s.

Saves now go on for as long as the queue is heavy, and from 16 MB on new statements wait for them. Nobody waits once a save has failed or taken 5 s,
and logins never do. Only then is 32 MB the limit; otherwise it is 64 MB. Tags were not cut short, as the report suggested, since that is no longer
needed and would change what the history shows.
