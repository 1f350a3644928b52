# Z5514. A coordinator took no connection after a node of the store restarted
Status: open, seen once
Found by: an independent tester (a model), with `bench faults --network --minio --seed 502384` at f4751256
Test: none

The check stopped after its fourth fault, a restart of one MinIO node, because it could not connect to a running coordinator. So it judged no promise. For about 25 s every logged statement ended as cancelled,
and another coordinator took over that one's job. The machine's disk was stalling then, under two other checks. It may also be [Z2028](Z2028-commits-stop-after-minio-restarts.md), or a hang in the new way to commit.

The same seed passed when it was run again, with no violation. Commits stopped for 86 s after that same fault, as in Z2028, and all went on together. That makes Z2028 the likely cause, but the refused connection did not come again.

Seed 507912 passed at the same commit, with 29 faults.
