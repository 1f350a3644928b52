# Z3525. Swapped answers can stay stored if their statement ends before its audits fail
Status: fixed
Found by: a developer (a model), from a test that failed once
Test: `AuditsTest.aStatementWhosePacksAreAllAnsweredBeforeItsAuditsLeavesNoSwappedAnswer`, `AuditsTest.aLongGoodRecordThinsNoLaterStatementsAudits`, `DoubtfulAnswersTest.norAreThoseOfAStatementThatEndsBeforeItsAudits`

A model passed its check of packs, and then began to swap answers. There were two causes, and the first two tests were seen to fail, one for each.

- **No rows were left to settle a doubt.** A check fails at about eight odd answers, and one odd answer asks for 48 more audits. Those came from later packs, and all packs may have been answered by then. Now the latest 256 packed answers of a call site wait while any of its audits is open (`AuditReserve`), and further audits are drawn from them.
- **Audits thinned out for good.** After 20,000 good rows a worker audited 1 in 500, in all later statements too. `everyAnswerOfAFailedCheckIsTakenBack` thus had 40 audits at each worker, of answers of which 9% were wrong. By calculation, all 40 pass in 2% of runs, which fits that test's one failure. Each statement now starts at 1 in 16 again.

**Cost.** Every statement that packs has the audits that only the first had: by calculation 40 requests for a worker's first 640 rows, and 180 for 20,000. A killed worker loses up to 256 more paid answers for each call site. A cancel stores them.

**Dropped unbuilt.** Taking answers back at the first doubt would make a noisy model's users pay again. Holding all answers behind an open audit would stop the statement for each slow reply.

Audits are still a sample: they cannot vouch for a row, which is why `pack_rows` is opt-in.

An independent tester (a model) then tried the fix, and it held.
