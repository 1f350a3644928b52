# Z1433. Waiting statements keep a slow store from recovering
Status: fixed
Found by: a working night on 16 machines
Test: `CrowdedReadsTest.aThousandReadersShareAFewRequests`, `CrowdedReadsTest.aThousandReadersShareTheSettlingOfACommitInDoubt`

One of MinIO's four disks was slow for 45 s. For the next eight minutes, writes of `catalog/head` kept timing out, queries waited up to 180 s, and jobs moved between live coordinators.

Each statement read the head by itself, and each that saw a newer entry also tried to raise it. So every statement that had piled up sent its own conditional write to one key. That cause was inferred from the logs and the code.

Statements of one process now share a read that begins after they ask. One at a time was rejected, since one lost request would then stall all of them for 15 s. The wait before another read doubles with each that is open.

The first fix shared only the read. On 64 machines, thread dumps then showed over 100 statements on each coordinator writing the same empty entry, to settle one commit in doubt. That step is now shared too.
The run on 16 machines was not repeated. On 64, commits still stalled: [Z1434](Z1434-commits-stall-on-a-busy-store.md).
