# Z145. CLEAR MODEL CACHE gives a running statement two answers to one text
Status: fixed
Found by: an independent tester (a model), on running statements
Test: `RenewedAnswersTest.aClearStopsTheStatementsWhoseAnswersItErasesButNoRefresh`

**How it showed.** Another session cleared the cache while a job ran. The job asked about 4,000 texts again, got other labels for some, and committed without the rows that [a join](Z144-rows-lost-at-a-join-on-answers.md) then lost. The test's job, too, ended with no error.

**Cause.** A statement has one outcome for a text only because the first stays stored, and the clear erased it.

**Fix.** A statement needs its model's answers to stay (`Need.AnswersKept`), as it needs the model. Before a shelf is erased, every coordinator fails the statements that use it, with 40001. A coordinator that does not
answer in 3 s does so at its next check of privileges. A resumed job starts afresh. A refresh has answers of its own, and samples are never shared, so those go on.

**Not chosen.** Erasing only after such statements end would let one long job hold up an erasure that was promised. Failing only a statement that does ask about a text again needs a record of all that it has used, which must outlive its owners.

**Cost.** A job over distinct texts was right before, and now fails too, and pays again when it is resumed. So clear the cache when no job uses the model.
