# Z3221. A scan's page is too large where a repeated long value follows many short ones
Status: fixed
Found by: a developer (a model), fixing Z1300
Test: `OperatorMemoryTest.aFileThatRepeatsOneLongValueAfterManyShortOnes`

This was part of Z1781. One page can hold 8,192 codes of a long text, which an expression such as `body || id` then copies. No scan had been seen to fail, since a page that has just a few long rows teaches the reader their size. With 21,000 short rows before 12,000 of 100 kB, the query failed; with 20,000 it passed.

**Fix.** A column is decoded only when it is wanted, so a page's weight is unknown when it is cut. Sizing pages by the dictionary's longest text would cut a whole file into pages of ten rows. Instead `RepeatedTexts` stops a page that could take over 32 MB as the column is loaded. The scan reads that page again, and from there on cuts the split's pages by their rows' lengths.
**Cost:** such a split decodes all its columns. The former test looked at the file reader's pages, which are unchanged, so it was replaced by one that runs the queries. The tests were seen to fail first. No tester has tried the fix.
