# Z3504. An export that is cut off can lose the old file on a distributed MinIO
Status: fixed
Found by: an independent reviewer (a model), on keys that are overwritten in place
Test: `LostHeadTest`, which runs `bench cut-writes`

A relay cut the request that completes a `COPY TO` onto an existing key, on a MinIO of four nodes and 16 drives. 53 of 150 cuts left neither the old file nor the new, and each of those exports failed as unknown.
0.4.0 sent a small file as one PUT. A cut lost that too, but a live coordinator sent it again, which [Z1466](Z1466-write-that-leaves-no-trace-is-repeated.md) forbids.

**Cause.** MinIO cancels a request whose connection closes, even while its nodes are renaming the new object over the old. Some drives then have each, and neither has a quorum.

**Fix.** MinIO's source shows a way to make the request one that it cannot cancel. Go's HTTP server watches for a closed connection only once the body has been read to its end, and MinIO reads this body only up to the XML's closing tag.
So `PaddedCompletions` adds 16 kB of spaces, which XML allows there. A request that is cut before the tag does nothing, and one that is cut later runs to its end. It needs no second request, so it holds for a killed coordinator too.
Of 150 cuts, none then lost a file, and every export was confirmed. The check was seen to fail first.

**Cost.** 16 kB for each multipart upload. It rests on how MinIO reads, which the test watches. It was run on MinIO of 2025-01-20 only.

**What failed.**
- We first hoped that completing an upload is safe where a PUT is not.
- A job's completion asked to close its connection. With unread padding, that close became a reset, which now and then lost the reply. `S3StoreTest` caught it, and the header is gone.
- A MinIO of one process and 16 drives lost nothing in 100 cuts without the fix, so the test needs four.
- Sending the file again cannot be right: a spent upload and no file are also what a reader leaves who has taken the export away, and who would get it twice. A parked copy of the old file would give that reader an older export after a newer.

The earlier expected failure, in `FileExportTest`, deleted the file and the upload in a store in memory, and asked for a file. That is the reader's case too, so it asked for Z1466. The check on a real MinIO replaces it.

An independent tester (a model) then tried the fix. None of 180 cuts lost a file, where 42 of 170 had.
