# Z3840. A stranger's file in `audit/` is deleted if its name is a number (also Z4123)
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `KeptFilesTest.aStrangersFileIsNoCoordinatorsThoughItsNameIsANumber`, `KeptFilesTest.oneThatIsNamedLikeOursIsNotDeletedEither`

`audit/20270109.csv` and `audit/archive/2026.pdf` were gone within 10 s, and `verify` called them damaged. Any key whose last part, less its extension, was a number counted as a lost coordinator's file.

Only the forms that releases have written count now: `audit/WRITER` and `audit/WRITER.NUMBER`. It costs nothing, and the test was seen to fail first.
Our first pattern lacked the first form, and would have left format 2's last records unread.

The other deletions by a listing were looked through. They match the whole key, or lie in a folder that is named by a model's random id.

An independent tester (a model) of that fix showed that `audit/20270109` and `audit/2027.01` still went (Z4123). So a file that cannot be read as ours is now never deleted.
The cost is that a damaged file of ours stays too, and `verify` names it until someone removes it.
