# Z5102. A token limit makes good rows NULL
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `OddGatewaysTest.aSpellOfOddRepliesCostsNoRowAndIsExplainedAndCounted`, `PhrasesTest.anErrorMeansWhatItsWordsSay`, `PhrasesTest.aFinishReasonMeansWhatItSays`

Bedrock's "Too many tokens, please wait" matched the pattern for a long input, and a billed reply that broke off got no trial by size. Phrases that fail a row are now exact, and broken replies and unknown finish reasons get that trial. Its probes are as long as the row, and are billed. [What a reply means](../../what-a-reply-means.md) has the options that lost.
