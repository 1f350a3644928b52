# Z6941. If the newest manifest of answers is lost, replaced answers come back
Status: fixed
Found by: an independent tester (a model), on stored answers under damage
Test: `ManifestSimulationTest.theLossOfTheNewestVersionsLosesNoFile`

Forty answers were replaced under `model_cache = 'off'`. The store then lost the newest version of their manifest, and a worker was killed. About half of the rows got their old answer, with no error.

**Cause.** The version before it was sound, and so was trusted, though it did not name the segment with the replacements. Only a new writer, or a sweep ten minutes later, listed the files.

**Fix.** A reader that finds a version without a file that it has seen named, and that still exists, makes the manifest from a listing, as it does after damage. Comparing the versions' numbers would not do, since another worker can use the lost number again.
A worker that reads the store because the writer does not answer may have seen nothing, so it always lists the files. That listing is the fix's cost.
