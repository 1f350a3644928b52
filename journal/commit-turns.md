# A commit that is always overtaken

On a [merged table](automatic-merges.md), a commit whose files another has changed must read them to carry its rows over. It did so five times outside the catalog's lock, and then inside.
That holds off only its own coordinator. Beside small updates on another, a job stood for 90 s, and an `INSERT` into another table waited 62 s ([Z2350](bugs/fixed/Z2350-large-update-never-commits.md)).

| option | fault |
|---|---|
| count five late catch-ups as a conflict | fails transactions that share no row, and a large statement would never commit |
| the same, and let a job claim the table | only for jobs, and only after three more runs |
| read under the lock only if that is cheap | the cost follows the size of the file, and not that of the change |
| **after five, take a turn: a key in the catalog at which the table's other commits wait** | one more commit, and they wait for one catch-up |

Only the last was built. A turn lasts until its commit, or else 5 s plus three times the longest catch-up, doubling if that was too short. After five turns the commit fails as a conflict.
A commit takes all its tables in one entry, so turns cannot deadlock. No result rests on one, so clocks may end it. A coordinator that dies in its turn holds up that table's writers until it lapses.

In one run of the tester's case, the job now committed in 9 s, and no insert into the other table took over 0.1 s.

The same wait serves an append that meets a job's claim, which used to fail ([Z2304](bugs/fixed/Z2304-claim-fails-every-copy.md)).

## A VACUUM beside updates

`VACUUM` and `OPTIMIZE` rewrite every file with marked rows, and an update that marks another row of one conflicts with them. They cannot carry that mark over, since an erasure must not keep the old file.
So beside steady updates they ran again for a minute, and then failed with 40001. A turn at the commit comes too late for that, and a job's claim would fail the updates.

After two losses, they now take the turn before their work. It holds up only commits that remove rows, so a feed goes on. It lasts 10 s and is renewed, so a lost coordinator costs no more than that.
Renewals end after twice the time that the statement has taken so far, or two statements that each wait for the other's table would never end.
