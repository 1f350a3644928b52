# Z2106. One attachment over the provider's limit makes a job wait without end
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `RealRepliesTest.anAttachmentOverAStatedLimitIsTooLong`

The providers' words for limits on images, recordings and pages were unknown, so the refusal passed for an outage of long requests. They now fail the row as `input_too_long`. The code `invalid_value` is not matched, since a bad option has it too.
