# Z2606. A dropped job's batches leave rows' texts in the store
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit
Test: `DeadlinesTest.aCancelledJobIsAuditedWithItsModelAndLeavesNoTextOnceItIsDropped`

Open batches need their files, and nothing deleted those before the next half-hourly clean-up. The leader now does when a job's last batch ends, and `DROP JOB` warns until then.
