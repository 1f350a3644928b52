# U9. `date_order => 'dmy'` is ignored unless the field starts with the day
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `GuessedTypesTest.theOrderOfDayAndMonthHoldsWhereverTheDateStands`, `GuessedTypesTest.theOrderOfDayAndMonthHoldsInAnArray`

`Mon 02/03/2026` and `{02/03/2026}` were read month first, whatever the option said. The pattern for such dates was tied to the field's
start, and arrays never met it. It now allows for what may come before a date, and applies to each element of an array. Without the option
these are refused as ambiguous, as a bare date is.
