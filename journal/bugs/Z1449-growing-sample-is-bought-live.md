# Z1449. A growing sample is bought live under a deadline

Status: open
Found by: a developer (a model), on estimates
Test: `EstimatesTest.aGrowingSampleIsBoughtInBatchesUnderADeadline`

Only a statement's last plan is bought in batches. A job with `relative_error` batched none of its 1,932 calls, and an average among picked rows 1,445 of 8,875. A fix must share the deadline among rounds whose number is not known at the start.
