# Y2. `interval '7' second(1)` is called a syntax error
Status: open
Found by: an independent tester (a model), while following up small leads
Test: `CornersTest.anIntervalLiteralTakesAPrecision`

**How it showed.** It gives 42601. PostgreSQL gives seven seconds.

**Cause.** `OperandParser.typedLiteral` reads the field and leaves the precision unread.

**A fix would** read the precision, and round to it. None has been tried.
