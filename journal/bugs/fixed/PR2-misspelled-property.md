# PR2. A misspelled optional property is lost
Status: fixed
Found by: an independent tester (a model), from public reports
Test: `QuestionsTest.aDocumentFitsItsSchema`

Where a gateway ignored the schema, `{"sku":"K9","Amount":30}` became `{"sku": "K9"}`, since any property that the schema did not list was dropped.

Such a property is now dropped only if it cannot stand for a listed one: all of those are present, none has its spelling, and none occurs inside it. Among several objects of an `anyOf`, nothing is dropped. Otherwise the row fails.
Mending the spelling was rejected, since `total` for `amount` is the same fault and cannot be mended.

A stored answer does not show what was dropped. It stays until it expires, or until `CLEAR MODEL CACHE`.
