# Z3221. A scan's page is too large where a repeated long value follows many short ones
Status: open
Found by: a developer (a model), fixing Z1300
Test: `RepeatedLongValuesTest.pagesStaySmallWhenLongValuesFollowManyShortOnes`

This was part of Z1781. One page can hold 8,192 codes of a long text, which an expression such as `body || id` then copies. No scan was seen to fail, with up to 8,000 stored values of 100 kB after 20,000 short ones.

A page's columns are decoded only when they are wanted, so its weight is unknown when it is cut. Sizing pages by the dictionary's longest text would pass the test, but one text of 100 kB would cut a whole file into pages of ten rows. That was not built.
