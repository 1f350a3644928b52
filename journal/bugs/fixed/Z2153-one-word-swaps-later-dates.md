# Z2153. One word makes a column text, and later dates swap day and month
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `LaterLoadsTest.aColumnThatWordsMadeTextIsNotCastToOtherValues`

After a file whose only date was `unknown`, the reader passed `01.02.2026` on as text, and the statement's cast read it as 2 January.

The reader now refuses such a value if the statement casts its column, and only then. [the design](../../later-loads.md) has the other options. Its test was seen to fail first, and the tester's script now passes. An independent tester (a model) then tried the fix, and found Z3343 and Z3344.
