# Fused questions

**Problem.** A real night asks several questions of each ticket, and quotas and bills are in tokens. A new user's five functions on 1,001 long tickets cost 1.16, where one hand-written call cost 0.32. That call took no labels from a table, no proxy and no `ai_error`, and a sixth question bought all five again.

## Where to fuse

| option | verdict |
|---|---|
| In the planner, as one call with a combined schema | The answer would be stored under the combination, so any change buys everything. Not built |
| At the asker, as one ask with several keys | It sends the text once, and needs no waiting. But look-ups, sharing, recalls and outcomes all work on one key, and each would need a second form. Not built |
| **At the owner, across the sites' queues** | Chosen. To each part, the fused request is what another statement's request for its key already was: open, and then an answer or nothing |

Only the ten bits of the shard come from the text. A whole word of the key would have made five answers collide in whatever indexes that word.

- **Calls wait before their queues, not in them.** A call that waited at the head of a queue would hold up its site.
- **The plan says how many to wait for.** A timer alone would add its whole length to every small query. A row whose guard leaves a question out does wait the 150 ms.
- **The operator's backlog never parts a row.** With many owners each queue is nearly empty, so a parked question would miss its request.
- **Parts rest together after a 429 or a fault.** If only the sender rested, the other four would leave at once, and ignore `Retry-After` four times over.
- **A fused request is no evidence against a row.** All the rules of [blame](blame.md) stay as they were, for lone requests.
- **Giving up is decided when a request leaves.** It was first decided as calls were queued. A gateway that refused every fused request then got all 1,000 in the queue.
- **`max_tokens` goes alone,** since a cap on one part of a reply cannot be asked for.

## What it gains

[The benchmark](../docs/internals/benchmarks.md#five-questions-of-each-ticket) has the figures: a fifth of the requests and 23% of the input tokens. Each of its runs on a quota of requests took 7 to 14 s more than the quota needs, in new JVMs and the wait for slow answers.
That is why short runs miss five times the rows an hour. The worst was 2.7 times, with 60,000 rows at 3,000 requests/s, where the quota needs 14 s and the job took 28.

It was not run on an idle machine, or above 3,000 requests/s. The next limit is likely the text itself, which is still sent to the owner, held and hashed once for each question. One ask with several keys would end that.

A planted mistake that gave parts each other's answers failed `FusedRequestsTest`. Fused answers and confidences came through a backup and its restore, in a run by hand.

## Not known

No hosted model was asked, so how much fusing changes real answers is not measured. The fake model does not bill a schema's tokens, and a fused schema repeats each instruction. With long instructions and short texts, fusing can therefore cost more at a provider that does.
