# Z1144. A text is in two batches if its owner changes during the survey
Status: fixed
Found by: the author of the feature (a model)
Test: `BatchFilesTest.aTextThatSeveralOwnersListedIsInOneRequest`

Each owner dropped only the repeats that it had seen itself.

Owners now report their shards. If two share one, a worker reads the files' keys and rewrites the files that have a repeat. Running the survey again was not chosen, since shards may move in every run on a large cluster.
