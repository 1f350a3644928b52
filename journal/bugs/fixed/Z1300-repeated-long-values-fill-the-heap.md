# Z1300. A scan of a repeated long value fails with 53200
Status: fixed
Found by: the test suite
Test: `LongValuesTest.fillNoHeap`, `RepeatedLongValuesTest.pagesStaySmallHoweverManyShortValuesShareTheDictionary`

The page-wise reader began a column of dictionary codes with 8,192 rows, and weighed them as codes. An expression such as `body || id` copies the text of each row, which made 400 MB of one page.
The reader before it began with one row, and so learned the dictionary's average entry.

**Fix.** The first page is sized as if each row were as long as its whole chunk. Later ones go by the texts that the codes stand for. Rows are looked at only if the dictionary has a text of over 128 bytes.

Pages are still sized by the rows read before them, so long values that begin only after thousands of short or skipped rows can make one large page.
