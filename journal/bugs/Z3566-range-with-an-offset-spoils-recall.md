# Z3566. A join with recall asks about every pair beside some frames
Status: open
Found by: a developer (a model), fixing Z3565
Test: `RecallSiteTest.soItMayIfItsRangeHasAnOffset`

A window function that sees the order of tied rows cannot be made repeatable over most `RANGE` and `GROUPS` frames, or with `EXCLUDE`. The join then asks about every pair, and says so.

[Z3565](Z3565-window-spoils-a-recall-join.md)'s method fails here, since an offset needs the sort key to stand alone. A fix would store the side once.
