# Z86. `2026-01-22 10:00-05` is guessed as text
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `GuessedTypesTest.anOffsetMayFollowTheMinutes`

The fix of U8 took every hyphen after the minutes for a range such as `10:00-11:00`. A hyphen and two or four digits is an offset again.
`10:00-05:00` stays text, since it is spelled just as a range is.
