# Z941. A handed-on job gives its heir the submitter's audit records

Status: fixed
Found by: an independent tester (a model), on jobs that are handed on
Test: `JobsAcrossChangesTest.aHandedOnJobGivesItsHeirNoneOfItsSubmittersRecords`

A job that copied `system.audit` was handed on, and the heir's table held the SQL of its submitter's statements. Only she and administrators may read those.

**Fix.** `audit`, `query_history` and `provenance` get the refusal of [Z761](Z761-handed-on-job-reads-heirs-activity.md). The first two are views, so that check is also made when they are bound.
