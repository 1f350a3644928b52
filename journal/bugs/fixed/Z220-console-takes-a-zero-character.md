# Z220. The console accepts U+0000 in a statement
Status: fixed
Found by: a developer (a model), following up a tester's lead
Test: `SessionLimitsTest.aLocalScriptMayNotHoldAZeroCharacter`

PostgreSQL's protocol ends a text at a zero byte, so nothing behind it checks for one. The console sends JSON, and could make a schema with one in its name, as the
test did. Its scripts are now refused with 22021. The lexer does not check, since stored definitions must still be read.
