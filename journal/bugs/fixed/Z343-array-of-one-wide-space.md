# Z343. An array whose only element is a non-ASCII space is stored as empty
Status: fixed
Found by: an independent tester (a model), on what programs write and read back
Test: `DialectTest.cornersAgree`, with a line of `corners/values.sql`

A text parameter with the one element U+3000 read back as `{}`. `ArrayText` tested for an empty array with `String.isBlank`, which takes all of Unicode's spaces, while drivers quote only ASCII's.
It now uses the same six characters as the rest of the parser. The other uses of `isBlank` and `strip` on values are in guesses of types and in text that is already valid JSON. It costs nothing.
