# Z4243. `verify` beside `VACUUM ... RETAIN` calls sound tables' files missing
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `LiveVerificationTest`

With a `VACUUM ... RETAIN '0 hours'` every 2 s, 11 of 12 runs of `verify` on the running store exited with 1, and named up to 41 files. The same store at rest had none.

**Cause.** It checked the version that it read first, whose files the `VACUUM` had since removed.

**Fix.** It reads the newest version again until a pass finds no new problem. A file that was missing, and that a later version still lists, is really missing.
Reporting only what two passes share would hide a real loss behind a manifest that the first pass could not read. The tests were seen to fail first.

**Cost.** A store or backup with a problem has its metadata and its bad files read at least twice. Sound files are read once. After 20 passes that each met another `VACUUM`, the last one's false alarms stand.
