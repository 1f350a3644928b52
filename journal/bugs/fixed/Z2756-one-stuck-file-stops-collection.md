# Z2756. One file that cannot be deleted stops all collection
Status: fixed
Found by: an independent tester (a model), on others' leads
Test: `CollectorTest.aFileThatCannotBeDeletedKeepsNoOther`

With deletes refused in `jobs/`, the files of dropped tables were all still there after 27 hours.

**Cause.** The clean-up ended at its first exception, and collection came last. Each loop of deletes also ended at its first refusal.

**Fix.** `Chores` runs every step, or tries every key, and throws the first failure afterwards. The clean-up, the sweep and jobs' files use it. The test covers the sweep, and was seen to fail first. The order of the clean-up was checked only with the tester's script.
