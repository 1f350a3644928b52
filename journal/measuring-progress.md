# Measuring progress

**Problem.** Progress was the share of the scanned rows that no longer waited for an answer. That is right only if the rows that need a call are spread evenly,
and a range of dates never is (Z762). The same went for rows that a `CASE` keeps from its call, and for queries. Each stage without calls also counted for 2%.

**Choice.** Count answers, out of those that the fragment is expected to need (`CallProgress`). What has been asked is known. For the rest, running tasks measure two rates:
how many scanned rows reach the calls, and how many answers such a row needs.

Shown progress never goes back, so an estimate that is too high would stick, while one that is too low mends itself. So each rate leaves out the longest run of rows that yielded nothing,
and until a rate is measured every row is taken to need every answer. A stage's reading counts for a millionth of the calls, so that a long scan is not taken for a stall.
A thousandth was tried, and `rowsThatWereOnlyReadAreNoProgress` rightly failed.
Pieces that a refresh carries over are left out. Nothing new is stored, since a piece already recorded its answers.

The manual's job on three workers at 130 requests/s, one run each, side by side. At that pace it takes about 52 s:

| after | before: progress, time left | now |
|---|---|---|
| 2 s | 34%, 4 s | 1%, none shown |
| 11 s | 44%, 14 s | 16%, 54 s |
| 21 s | 58%, 16 s | 37%, 37 s |
| 43 s | 87%, 7 s | 80%, 11 s |

In `ProgressTest`, at 14% of the calls, the old measure showed 40% for a job with a clustered filter, 91% for a `CASE`, and 27% for a query. The test now holds each to one point.

**Rejected**, without a build:

| option | why not |
|---|---|
| Calls, out of the planner's estimate | It guesses selectivity, and counts requests, which packs and shared answers change. It is still used above an exchange in a query, and to weigh one stage's calls against another's |
| The pass rate of all rows so far | After eleven dropped months it expects almost nothing of the twelfth |
| Every unread row needs a call | With an even filter of one in twelve, half-way would show as 8% |
| Count the rows in a first pass | It reads every table twice |

**Limits.** Unread rows that will all be dropped make the time left too long, until they are read. A stored answer counts like a bought one.
