# Z843. A record of a newer release is reported as damage

Status: fixed
Found by: a reviewer (a model), by reading
Test: `SealedTest.anIntactRecordWithAnUnknownFieldIsOfANewerRelease`

`Sealed.read` gave XX001 for an unknown field, although the checksum was right. Some readers pass over damage, so they would also have passed over a newer release's record. It is now 0A000, and says so.
