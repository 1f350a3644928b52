# Z6108. `search` misses a word that has an invisible mark or a combining accent
Status: fixed
Found by: an independent tester (a model), from other systems' reports
Test: `TextMatcherTest.invisibleMarksAndTheFormOfAccentsChangeNoWordOrQuery`

A search for `refund` missed the word with a soft hyphen in it, or a mark of direction after it. `café` missed `e` with a combining accent.

**Cause.** Unicode's word boundaries keep such marks inside a word, and the engine only folded its case.

**Fix.** Texts and queries lose their invisible characters and are composed (NFC) before they are split. Cleaning each word afterwards would have left a mark before a query's `-` or after its `*` in force.
A zero-width space stays, since it parts words. A letter keeps its first 30 marks, since composing takes time in the square of their number.

**Cost.** `Words.VERSION` rose, so each file of an older text index fails its check when it is first searched. Its data file is scanned, and the index's file is deleted and built again in the background.
A text beyond ASCII takes two more passes, which were not timed.
