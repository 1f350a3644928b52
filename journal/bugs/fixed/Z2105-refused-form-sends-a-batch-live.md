# Z2105. For a model that refuses `max_tokens`, a whole batch is bought live
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `DeadlinesTest.aModelThatRefusesTheFormOfTheFirstBatchesGetsOthers`

Only a job of 50,000 calls had a pilot to learn the form of its requests. If over nine lines in ten fail unbilled, the round is now sent once more, after a live call from each worker. A pilot in every job was dropped: it would cost all small jobs live calls.
