# Z3504. An export that is cut off can lose the old file on a distributed MinIO
Status: open
Found by: an independent reviewer (a model), on keys that are overwritten in place
Test: `FileExportTest.aCompletionThatDestroysTheOldFileStillLeavesOne`

A relay cut the request that completes a `COPY TO` onto an existing key, on a MinIO of 16 drives. With the cuts aimed at the moment of the change, over 30 in a minute left neither the old file nor the new. Each of those statements failed with 08007.

0.4.0 sent a small file as one PUT. A cut lost that too, but a live coordinator sent it again and succeeded. So the fix of [Z1466](Z1466-write-that-leaves-no-trace-is-repeated.md) has made this worse for small files.

We hoped that completing an upload is safe where a PUT is not, and the measurement above refuted that. Sending the file again was weighed, and not built: a spent upload and no file are also what a reader leaves who has taken the export away, and who would get it twice.
A copy of the old file under another name would need rights that an exporter may lack.
