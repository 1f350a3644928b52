# PR3. Timestamps and fractions in folders' names are text
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `PathColumnsTest.aFoldersNameIsTypedAsAFieldIs`

pandas writes a date partition as `day=2026-01-31%2000%3A00%3A00.000000000`. As text, `day = '2026-01-31'` found nothing, and the greatest of 9.5 and 10.0 was 9.5.
Folders had a rule of their own, for whole numbers and bare dates. They now use the rule for fields. See [the decision](../../reading-files-unchanged.md).
