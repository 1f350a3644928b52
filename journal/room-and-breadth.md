# Room for small statements, and how many workers a statement takes

## The problem

Each statement that called models reserved memory on every worker. About 50 of them filled the share for such statements at
any cluster size, and every small query then waited until they ended. With 261 idle cursors, an administrator could not
even read `system.queries`. One row group fed one worker, which used 28% of the quota on long rows.

## Room

| Option | Verdict |
|---|---|
| Ranked ceilings: large statements up to 60% of the pool, small ones up to 80%, jobs and administrators to 100% | A thousand jobs would starve small queries, and any rank starves those below it |
| Evict a large statement | Throws away work, and a cursor cannot be replayed |
| **A reserve for each kind, beyond the common limits** | Built. No kind can take another's. The pool can be overdrawn by 30% if every reserve is full, which the half of the heap outside it absorbs |

Being an administrator does not make a statement urgent. The large queries that showed the fault were all an
administrator's, and would have filled that reserve too. A statement is small by its estimated calls and scanned rows.

With 300 large model queries on 8 workers of 1 GB, 59 ran and the rest queued. Thirty `LIMIT 10` queries beside them took
0.9 s at the median and 1.7 s at worst, against 0.8 and 2.4 s when calm, and a job got its fifth of the 3,000 requests a
second. That is one run on one overloaded machine. It was not tried on 80 workers.

## Breadth

Calls start on 8 workers, or one for each 2,000 rows a second of the quota, and double while no task waits for the quota.
I considered growing while the call rate is under the quota. But a statement that shares the quota, or is bound by tokens,
is always under it, so 300 of them would each have grown to every worker.

## One large split

Cutting a row group into ranges of rows makes each worker read it from its start, which is quadratic, and a compressed CSV
file cannot be cut at all. So the planner spreads the rows through an exchange when one split holds more than one and a half
workers' shares. In a job that exchange is staged, which also bounds a piece.

## One user's cursors

The reserves left large statements unprotected: 45 idle sorted cursors of one analyst queued every large join, an administrator's
too. A cap on the number of cursors would not suit nodes of every size, so one user's cursors get three quarters of each limit.
The analyst then opened 33, and another's join of 4 million rows ran beside them in 6.8 s. Two users together can still fill the pool,
until the idle timeout ends their sessions.
