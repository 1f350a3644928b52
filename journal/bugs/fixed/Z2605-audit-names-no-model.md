# Z2605. The audit names no model for a cancelled batch job
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit
Test: `DeadlinesTest.aCancelledJobIsAuditedWithItsModelAndLeavesNoTextOnceItIsDropped`

A record took its models from the call sites that had run live. That of a statement which did not finish now also has every model that it was bound to, unless it was refused.
