# Z6100, Z6106, Z6107, Z6411, Z6413. `strip_html` drops the rest of a mail, cuts plain text, spoils links and joins numbers
Status: fixed
Found by: two independent testers (models), on other systems' faults and on views
Test: `TextFunctionsTest.badMarkupLosesRepeatsAndJoinsNoWord`, `htmlGivesItsText`

All that followed Outlook's `<?xml:namespace ... />` was lost. `12</br>34` became `1234`, and so did two numbers around `&nbsp;` in `<pre>`. In texts without tags, `qty<limit` lost its rest, and `&region=` became `®ion=`.

**Cause.** HTML was read with an XML parser, and a `<` before a word was taken as proof of HTML.

**Fix.** `HtmlTokens` divides the text by HTML's rules, and `HtmlText` keeps only the open blocks. [The design](../../shorter-texts.md) says why it is not jsoup's tree, which is the test's oracle.
A text is HTML only if it has an end tag, a declaration or a whole start tag that can hardly be anything else. In other texts, only whole entities are decoded. The tests were seen to fail first.

**A tester (a model) then found** that a sentence which names `<script>` and `<head>` lost its rest, and that `10<sup>3</sup>` gave `103`. An element that never ends now hides nothing, and the power is written `10^3`. See also [Z6963](Z6963-views-keep-a-functions-old-results.md).

**Cost.** The function's result changes for such texts, so their stored answers no longer apply. A stray `</div>` parts two words that a browser would join.
