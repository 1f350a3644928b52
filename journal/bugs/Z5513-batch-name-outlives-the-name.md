# Z5513. `batch_name` outlives a change of the model's `name`
Status: open
Found by: an independent tester (a model), on the providers' rules for batches
Test: none yet

A model has `batch_name = 'm-batch'`, and its gateway answers under whichever name was asked for. After `ALTER MODEL m SET (name = 'newer')`, a job with a deadline still sends its batches to `m-batch`.
All 60 of the old deployment's answers were committed, and a later query got them as the new model's.

**Until then,** change both options in one statement. The fix is probably to refuse a change of `name` that leaves `batch_name` unsaid.

With such a gateway, a batch's replies under `batch_name` also replace the name that was learned from live replies. The next live query then failed with 39000.
