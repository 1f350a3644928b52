# Blame needs evidence

## The problem

A failure counted against a row if any other request had succeeded since, and six used it up. On 80 workers, 20 s of 500s on half the requests put 1,241 NULLs in a
job. A 400 was the row's if that owner had ever had an answer, so spent credit committed 1,950 NULLs of 2,000, and a replay's first 400 failed the job for good.

## The rule

| option | verdict |
|---|---|
| More vendors' wordings | Each new service breaks it, and the failure is silent |
| A fixed number of failures, with a success between each two | A flaky gateway always has a success. Planted in the simulation, it fails the partial outages at once |
| Compare the row with other rows' first attempts | Sound, but where half the rows are really bad, each needs about 30 tries. By arithmetic only |
| Compare it with rows that were answered in the end, and with probes (chosen) | Bad rows do not blur the rate. Fisher's exact test covers a lone row and a whole job alike |

Three things were wrong in my first version on paper.

- **Counting by when replies come.** With 10 s answers, successes from before an outage keep arriving during it, and make its failures look rare. Requests are counted in
  the 50 ms in which they were sent.
- **Dividing the risk by all rows.** The last bad row of a large job would need 18 tries. It is divided by the suspects, and a first failure is no evidence.
- **A probe after every failure.** A `LIMIT 10` that meets one 500 would pay for a request that nobody asked for. A first failure is simply tried again.

In the simulation, 100 bad rows in 20,000 take 3 tries each and no probe. A lone one takes about 10 tries and 9 probes, which is the price of the rule. No good row of
8,000 failed in 40 s of 20% to 99% failures with any of seven statuses, or of 5% closed connections.

`x-should-retry: false` is no longer obeyed to the letter: it was the same unexplained refusal, with the same two ways to be wrong.

One exception stayed, until [C2](bugs/fixed/C2-nulls-behind-a-cache.md) deleted it. While an owner has asked about fewer than 100 rows for a site, an error that names the input as too long or filtered is believed. Proof would cost such a
query seconds and more probes than it has rows. A question that splits long texts always believes "too long", since that is how it finds their size.

## Calm times

The rule passed 1,000 random schedules, and then put 5 NULLs in 100,000 rows on a real cluster, under 15 s of 90% failures and then 5%. The fake model fails a request when its answer
is due, and the simulated one failed at once. So a row could fail many times in the bad spell, meet a 30 s straggler, and fail once more. By then half a minute of calm had made
its earlier failures look rare. My first imitation did not show it in 50,000 rows, and showed one in 600,000. With 5% stragglers that fail when due, it failed at once.

Each failure now counts as no rarer than others' failures were at its own time. The pooled test stays as a floor, since it is what copes with small counts. The real run then had no NULL, twice. Nor did 181
simulated jobs of 3.4 million rows in all, under failure rates that jumped between 0 and 97%.

## When it is nobody's row

A gateway that refuses everything, probes too, fails the statement. One that refuses nine requests in ten must not, so a job waits for 100 refused probes in a row,
sent 50 ms apart, and for more where the gateway has often recovered.

A worker with a stale key looks the same from inside. Asking another owner does not work, since a low quota has one owner and the others have no permits. So the worker gives up its
shards, and the ledger waits for three workers' opinions. It stands down only if nothing at all has worked at that gateway, or one analyst's misspelt model would move the job's shards.

"The first 100 all fail" cannot count failures as they come: with 10 s answers and 5% of rows refused at once, hundreds come before the first value. It counts the longest stretch
after the last value, in the order of asking, of which 97% has failed. Demanding 100% would let one 40 s straggler hide 600,000 billed cut-offs.

That left a job of 50 rows, all cut off, to commit 50 NULLs. A lower count cannot apply while a job runs, since a few bad texts may simply come first. A probe costs a small job a request that
nobody asked for, and its short answer fits any cap. So a job is judged once more at its end, from what is free: whether the question has ever had an answer. Two cut-offs convict the cap.
Other failures take 20, so that a job of a few texts that are always refused still commits.
