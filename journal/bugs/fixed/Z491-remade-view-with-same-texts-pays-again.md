# Z491. A handed-over view that is made again with the same texts pays for all of them again

Status: fixed
Found by: an independent tester (a model), on the fixes of the audit and of calls
Test: `RenewedAnswersTest.aViewThatIsMadeAgainWithTheSameTextsPaysForNone`

The fix of [Z363](Z363-remade-view-shares-no-answers.md) caused it, under `share_answers = 'user'`. A new view found the dropped one's answers only if a hash of
a prompt's constant words matched. The hash changed while the texts stayed equal: when `max_tokens` was added or removed, when `format` replaced `||`,
when the text was built in a CTE, and even for the same query if it had a `bytea` literal. These five cases got `expected: 0L but was: 21L`. The two controls,
an unchanged query and a raised cap, passed.

That fix is undone, since a better hash would still miss texts that are built in a new way. The cost is that Z363 is open again.
The stored record of a view's answers loses its `prompts` field, which no release wrote.

**Since 0.6.0** a remade view [finds only its maker's stored answers](../../one-key-for-random-answers.md#a-generation-belongs-to-one-view), so the test's first view is now the same user's.
