# Z90. A gateway that gives 400 or 500 to all long texts for a while makes those rows NULL
Status: fixed
Found by: a reviewer (a model), on the design of the fix for C2
Test: `GoodRowsTest.noSpellOfErrorsForAllLongTextsIsLongEnoughToFailThem`, `GoodRowsTest.aPassingErrorForAllLongTextsOnlyDelaysThem`, `GoodRowsTest.aLimitThatIsNotNamedFailsAQueryWithTheLengthAndTheOption`, `GoodRowsTest.textsOverMaxInputBytesFailTheirRowsUnsent`

**How it showed.** With a bare 400, 500 or 502 for all texts over 1,000 bytes for 30 s, the tests found a `RowFailure` as the answer to each long row.

**Cause.** Short requests were answered meanwhile, and that convicted the long rows within seconds.

**Why no rule can tell.** Take one gateway that has a limit on its context and does not name it, and one that fails the same texts for a time T. Until T they give the same reply to every request.

**What failed.** Two fixes tried to choose T.

1. Rows waited 45 s in a query, 5 minutes in a job, or an hour after an answer to so long a text, and then became NULL. That brought [Z240](Z240-answer-under-another-cap.md) and [Z241](Z241-waiting-rows-spend-the-budget.md).
2. Probes went on after that, and an answer to one failed the statement with 39004, or made a job redo its pieces. That brought [Z442](Z442-probes-spend-the-budget.md), [Z443](Z443-one-503-refutes-a-limit.md) and [Z444](Z444-huge-row-hides-a-spell.md).

A spell of 500 s still gave NULLs. The wrong guess was that the engine had to decide.

**Fix.** Such a row gets the [second trial](C2-nulls-behind-a-cache.md) against requests of its size, under either error policy. If those fail too, it waits as in any outage (`LengthOutage`). A query fails after
about 70 s of nothing else, and a job waits. Both give the length, and name the model option `max_input_bytes`, by which an administrator declares a limit. Longer texts then fail unsent, after the look-up of their stored answers.
The timers, the later probes and 39004 are gone.

A job could have failed resumably after an hour instead. That is one more timer, and would end a job whose outage passes in the night.

**Cost.** A gateway that hides its limit needs that one setting. A text that alone draws a bare 400 or 500 takes a second trial, whose probes are as long as it and are billed.
