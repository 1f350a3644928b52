# G16. The check of packs does not see wrong fields in `ai_generate` and `ai_extract`
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `PackCheckTest.documentsAgreeFieldByField`

The audit of packs compared JSON as free text, so a shared summary, or just the field names, made two answers agree. 20% to 29% of rows had wrong fields, with no notice. `Audit` now walks both documents:
booleans, numbers, nulls, lengths of arrays and short texts must be equal, and a text of four words or more is compared by its words with the same field of its neighbours.

The cost: a model that words short fields differently in a pack has its packs rejected, and then makes a request for each row.
