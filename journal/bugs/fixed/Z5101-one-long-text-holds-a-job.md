# Z5101. One long text holds a job indefinitely
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `PhrasesTest.anErrorMeansWhatItsWordsSay`, `OddGatewaysTest.aLimitInUnknownWordsIsQuotedWhileItsRowWaits`

The wordings of OpenAI's embeddings, Gemini and TGI for a long input were unknown, so the row waited as in an outage. They are now in `Phrases`. A row that meets a wording which is not still waits, as [Z90](Z90-errors-for-all-long-texts.md) explains, and the job quotes what the gateway said to a probe of that length. [What a reply means](../../what-a-reply-means.md) has the options that lost.
