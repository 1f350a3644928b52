# Z2100. Rows on which the model reasons fail in a batch
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `BatchCollectorTest.noLineFailsForReasoningThatItsCapHadNoRoomFor`

12 of 1,000 rows were NULL only under a deadline. The first such line taught the collector that the model reasons, and it judged later lines as if they had been sent with room for that. A line now counts as cut off only if its stored cap is what a live call would get. The test needs the new code, so it was not seen to fail.
