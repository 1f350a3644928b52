# Z2107. A transcript that stops at the model's limit is returned as whole
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `RealRepliesTest.aTranscriptThatStopsAtTheLimitIsCutOff`

The API has no finish reason. A reported count of 2,000 to 2,048 output tokens now fails the row as `cut_off`, if the model's name has `gpt-4o` or the text stops within a sentence. An estimated count is never used, since whole transcripts would fail. Another model's limit is not known, and goes unseen.
