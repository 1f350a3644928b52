# Z240. After an answer to a long text under a small cap, rows that pass the context fail their query
Status: fixed
Found by: an independent tester (a model), on the fix for Z90
Test: `GoodRowsTest.aLimitThatIsNotNamedFailsAQueryWithTheLengthAndTheOption`

**How it showed.** Long texts were answered under `max_tokens => 50`. Under a larger cap they passed the model's context, and drew a bare 400. The query failed with "it keeps turning rows away", where it used to give NULLs.

**Cause.** The fix for [Z90](Z90-errors-for-all-long-texts.md) took any earlier answer of the function to a text so long for a sign that the errors would pass. Whether a text fits also depends on the cap and the instruction.

**Fix.** `SizeLimit` is kept for each question and cap, and an answer under a cap that the worker has lowered does not count. A new question inherits how long the last one has waited, but none of its answers.

**Later.** Z90's last fix removed `SizeLimit`. Any limit that is not named now fails a query, until `max_input_bytes` declares it.
