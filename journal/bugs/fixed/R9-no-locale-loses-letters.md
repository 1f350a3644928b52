# R9. With no `LANG`, letters beyond ASCII are lost
Status: fixed
Found by: an independent tester (a model), on a review of the design
Test: `LauncherTest.withNoLocaleLettersBeyondAsciiAreKept`, `SecretsTest.aSecretWhoseLettersWereLostInDecodingIsRefused`

Java decodes variables and file names by the locale. With none, each such byte became U+FFFD, so two secrets of equally many Cyrillic
letters were one, and a file `München.csv` could not be opened.

The `lanternfish` script now sets `LC_ALL=C.UTF-8`, and a secret or password that still has U+FFFD is refused. The cost: a cluster whose
secret was mangled so now uses the real one, and the administrator's password that derives from it changes.
