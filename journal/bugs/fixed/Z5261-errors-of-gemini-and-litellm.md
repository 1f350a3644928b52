# Z5261. Gemini's errors, and a bad key behind LiteLLM, are not recognised
Status: fixed
Found by: a reviewer (a model), on providers' specifications
Test: `PhrasesTest.anErrorMeansWhatItsWordsSay`, `DoubtfulRepliesTest.aWaitThatIsNamedInTheBodyIsKept`, `OddGatewaysTest.aBadKeyBehindARouterThatMostlyAnswers429FailsTheJob`

Gemini's 400 for a bad key and its `retryDelay` are now read. LiteLLM answers 429 while it rests a deployment, for any cause. That counts as a bad key only if it names an authentication error, since a job must outlast the other causes. The 401s between such rests fail the job in the end.
