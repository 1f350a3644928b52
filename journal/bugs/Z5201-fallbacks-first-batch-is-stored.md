# Z5201. A batch that a fallback wrote in full is stored if it is collected first
Status: open
Found by: an independent tester (a model), on a job with a deadline
Test: `BatchRaceTest.aBatchByAnotherIsNotUsedEvenIfItIsCollectedFirst`

What [Z5105](Z5105-stand-ins-answer-is-stored.md) leaves, for a model without `served_as`. A job sent 200 rows in four batches that ended together. Three came back under the model's own name, and one wholly under another. The job committed that one's 50 answers, with no notice.

**Cause.** A batch's lines vote in place of probes. If they agree and the worker has seen no name yet, the name is taken for the gateway's own, as Azure's is. Nothing takes those answers back when a later batch shows the real name. A batch that is collected after such a one is refused, and its rows are bought live.

**Remedy.** Set `served_as`, even to the model's `name`. With that, a whole batch under another name was bought again live, and every row was right.

**No fix was tried.** Refusing each batch under an undeclared name would make every such Azure job pay twice. The job could instead send the live probes before its first upload.
