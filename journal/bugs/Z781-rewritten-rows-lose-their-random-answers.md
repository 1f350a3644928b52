# Z781. A view's random answers are bought again when its source is rewritten
Status: open
Found by: a developer (a model), while fixing Z585
Test: `MaterializedViewsTest.aViewKeepsItsRandomAnswersWhenItsTableIsCompacted`

Above temperature 0, a view keeps a row's answer only by keeping its piece. `OPTIMIZE` of the source, a change of another row in that piece, or a change of a joined table computes the row again.
It then pays for a new answer, and its value changes. The manual says so.

A random answer's key holds the statement's id and the row's place. A view needs one that holds its own generation and an identity that rewrites keep, which [Z780](Z780-moved-rows-are-drawn-again.md) needs too.
