# Z5106. A visibly cut prompt is accepted
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `OddGatewaysTest.aTextThatWasCutFailsAndNoOtherDoes`, `DoubtfulRepliesTest.aCountFarBelowTheTextsSizeShowsThatItWasCut`

Texts of about 20,000 tokens were counted as 4,096, and their answers were taken. The manual said that no client could see this of Ollama. Such a row now fails as `input_too_long`, and cached tokens count as read. A cut shows only if the text, without its instruction, is about twice the context or more. [What a reply means](../../what-a-reply-means.md) has the options that lost.
