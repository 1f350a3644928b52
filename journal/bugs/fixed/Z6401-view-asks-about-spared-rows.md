# Z6401. A materialized view sends the model rows that its CASE leaves out
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `ReplacedViewsTest.aViewAsksAboutNoRowThatItsQuerySpares`

`CASE WHEN consent THEN ai_classify(ai_translate(body, ...), ...) END` translated all 100 texts for 10 consents. Z6407: `KEEP ANSWERS` failed with 22P02 on a cast that the `CASE` guards.

**Cause.** A view notes a digest of each shown call's text, and computed it for every row. `KEEP ANSWERS` looks up the texts of more rows than were asked about.

**Fix.** A text that may call or fail is computed only in the rows that show an answer to it. The look-up takes a text that fails for no text.

**What it cost.** Such a row holds its text while its call waits. Such a view's first refresh after the upgrade is in full, from stored answers.
