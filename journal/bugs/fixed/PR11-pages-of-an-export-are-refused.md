# PR11. The pages of a Jira export are refused
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `UnchangedValuesTest.pagesOfAnExportMayRepeatEachNameADifferentNumberOfTimes`

Jira repeats a name for each label or comment, so one page both added and lacked columns, and was taken for another kind of file. Repeats no longer count in that test, and the error names `union_by_name`.
