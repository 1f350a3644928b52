# Y2. `interval '7' second(1)` is called a syntax error
Status: fixed
Found by: an independent tester (a model), while following up small leads
Test: `CornersTest.anIntervalLiteralTakesAPrecision`

It gave 42601, because `OperandParser.typedLiteral` read the field and left the precision. The precision is now the type's, so the value is rounded to it.
