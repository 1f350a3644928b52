# Z6963, Z7002. After the upgrade, a refreshed view keeps the cut texts of 0.6.0's `strip_html`
Status: fixed
Found by: an independent tester (a model), trying the fix of Z6100
Test: `ReuseTest.onlyAFunctionWhoseResultsHaveChangedLosesItsEarlierPieces`

A view over `strip_quoted(strip_html(body))` kept the texts that [Z6100](Z6100-strip-html-reads-xml.md) had cut, and gave other results for new copies of the same mails.

A view that filters by `search` likewise lacked the old rows that match since Z6108 (Z7002).

**Cause.** A refresh keeps rows while the plan and the source are the same, and a plan names a function without saying which release's it is.

**Fix.** `StageKey` has a revision for each function whose results have changed, which for a search is `Words.VERSION`. A view that calls one is refreshed in full once, and an unfinished job computes those pieces again. Other plans keep their keys.

**Cost.** That refresh pays for the texts whose result has changed.
