# Z781. A view's random answers are bought again when its source is rewritten
Status: fixed
Found by: a developer (a model), while fixing Z585
Test: `MaterializedViewsTest.aViewKeepsItsRandomAnswersWhenItsTableIsCompacted`

Above temperature 0, a view keeps a row's answer only by keeping its piece. `OPTIMIZE` of the source, a change of another row in that piece, or a change of a joined table computes the row again.
It then pays for a new answer, and its value changes.

**Fix.** In a view, a random answer's key holds [the row's identity](../../row-identity.md) instead of the statement's id and the row's place. Views that an earlier release made keep their keys, and so this behaviour.
