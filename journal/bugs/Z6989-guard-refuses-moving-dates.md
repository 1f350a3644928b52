# Z6989. The guard of random answers refuses a view whose branches follow the date
Status: open
Found by: an independent tester (a model), who tried to break the fixes of views
Test: `RandomAnswersOfViewsTest.aViewOfTodayAndYesterdayIsRefreshedOnTheNextDay`

Over `d = current_date UNION ALL ... d = current_date - 1`, or a `VALUES` list of those dates, the next day's refresh fails with 55000. Nothing is lost: the rows do move to another branch, so going on would replace their answers.
Write `WHERE d IN (current_date, current_date - 1)`.

A new first row of a `VALUES` list that the call reads counts as a change of its arguments, so `KEEP ANSWERS` is refused too. Add the row at the end.
