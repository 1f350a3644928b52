# U8. Guessed types destroy identifiers
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `GuessedTypesTest.anIdentifierStaysText`, `GuessedTypesTest.anIdentifierBeyondTheSampleIsRefused`, `GuessedTypesTest.aListOfNumbersAmongCommasIsNotTakenForADecimal`, `GuessedTypesTest.usualSpellingsKeepTheirType`

`read_csv` and `read_json` made the order number `20260102-0001` a date, `12E3` a number, and the list `101,2045` a decimal. A value had a
type if PostgreSQL's lenient input took it, and that drops what a date cannot hold.

A date or time is now guessed, and later accepted, only in a listed spelling of which every part is kept. An exponent needs a sign or a
point, and a leading zero makes a decimal a code as it does an integer. In a file of commas, a comma with over two digits after it needs the
option `decimal`: making the column text would have sorted real decimals wrongly without a word.

The cost: a rare spelling of a date is now text, and needs a cast.
