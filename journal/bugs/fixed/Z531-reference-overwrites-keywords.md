# Z531. `$ref` and the keywords beside it overwrite each other
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `QuestionsTest.keywordsThatWouldUndoEachOtherAreRefused`

`{"maximum": 5, "$ref": ...}` let 900 through if the reference had a maximum of 1,000, and a reference that was extended with `properties` lost one of the two lists. `const` did the same to `enum`.

`SchemaReader` wrote each keyword over the last. A keyword that comes twice with different values is now refused with 0A000. A `description` constrains nothing, so the later one still wins, and no answer's key changes.

**Cost.** zod writes a tighter bound beside `$ref` for a named type that is narrowed (a tester's Z623), and such a schema is now refused too. Taking the tighter of two bounds was not tried.
