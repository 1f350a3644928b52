# Z5201. A batch that a fallback wrote in full is stored if it is collected first
Status: fixed
Found by: an independent tester (a model), on a job with a deadline
Test: `DeadlinesTest.withoutServedAsABatchCountsOnlyUnderTheNameOfLiveProbes`, `BatchCollectorTest.aBatchThatAStandInWroteInFullShowsNoName`

What [Z5105](Z5105-stand-ins-answer-is-stored.md) left, for a model without `served_as`. A job sent 200 rows in four batches, of which one came back wholly under another name. The job committed its 50 answers, since a batch's lines voted in place of probes.

Lines no longer vote. A survey waits for live probes, and writes the name that they had into its batches. A batch that 0.5.0 ordered has none, and counts under any name unless its owner knows another.
