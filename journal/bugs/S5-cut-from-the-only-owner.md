# S5. A node that is cut from a gateway's only owner stalls its calls, with no error and no reason
Status: open
Found by: an independent tester (a model), on faults of the control plane
Test: `WaitsTest.aQueryEndsThoughItCannotReachTheOnlyOwner`

**How it showed.** Packets between the owner and one other node were dropped, while both still reached the keeper. A query did not end in 45 s, and a
job made no call and gave no reason.

**Cause.** A cut worker tries the owner again every 5 s, and each try restarts its 10 s of patience. A cut coordinator's statement gets no lease at
the owner, which gives its calls back and is sent them again. The keeper hears the owner, so it moves no shard.

**A fix would** count the patience from the site's last answer, and have the keeper deal out an owner that others cannot reach. None has been tried.

**The test** makes the owner unreachable for the asking node in the simulation. It does not cover the lease.
