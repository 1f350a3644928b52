# Z921. Each load with `only_new` guesses its types anew
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `OnlyNewTest.aLaterFileMayWidenAColumnsTypeButNotNarrowIt`, `OnlyNewTest.textColumnsOverridesAnEarlierTypeAndMayNameAnAbsentKey`

A small file is a poor sample. In a column that earlier files had shown to be text, a later one stored `TRUE` as `true`, `2 Jan 2026` as `2026-01-02`, and `x` with JSON's quotes.
After fractions, `amount / 2` of a lone 5 was 2. The remedy, `text_columns`, failed the load on a day when no file had that key.

A guess now only widens the recorded type, and a load's `text_columns` may name an absent key.
