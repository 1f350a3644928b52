# Z530. `anyOf` beside `properties` drops listed values
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `QuestionsTest.keywordsThatWouldUndoEachOtherAreRefused`, `QuestionsTest.aDocumentFitsItsSchema`

A schema listed three properties, and each of its alternatives only the one that told them apart. `ai_extract` stored that one alone, since an alternative keeps only what it lists.
A strict gateway is asked for no more either, so keeping the rest would not have been enough. Such a schema is now refused with 0A000.

`"007"` also became 7 where one alternative took an integer and another a text. The choice compared whole documents as text, so a null for an absent property made both look mended. It now compares the values that are kept.

**Cost.** A schema whose alternatives repeat all the outer properties worked, and is refused too. Leave the outer ones out.
