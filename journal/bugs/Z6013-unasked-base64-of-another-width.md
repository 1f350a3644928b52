# Z6013. A gateway that always sends base64, in numbers of another width, gives garbage vectors
Status: open
Found by: a reviewer (a model), on the journal
Test: `DoubtfulRepliesTest.base64OfAnotherWidthIsNoAnswerThoughItWasNotAskedFor`

Base64 that was asked for is compared with the model's plain numbers. A gateway that never sends plain ones is taken to send floats of four bytes, so its doubles or halves become other numbers.

No fix has been tried. By reasoning, a test of the numbers' magnitudes would catch doubles, halves and bytes, but not bfloat16, which reads as every second number of the right vector. A declared size of the vectors would catch them all.
