# Z2012. A bare number for a text field gets an exponent
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `RealRepliesTest.aBareNumberForATextGetsNoExponent`

`0.0000001` became `1E-7`, by `BigDecimal.toString`. It is now written plainly, up to 100 zeros.
