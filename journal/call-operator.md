# The call operator: how many rows wait

Rows leave one at a time, as their answers come. That was settled before any code, by a small model: at 15,000
requests/s with 1% of calls taking 20 to 40 s, a full quota holds 9,400 rows if they leave singly, 74,000 if they leave
16 at a time, and 572,000 by the 1,024. The batched forms were not built.

[A backlog of unsent calls](idle-permits-pull-rows.md) has since replaced the window described here.

The open question was how many rows an operator should have waiting. All runs below are single runs on a shared 32-core
machine under other load, so only large gaps mean anything.

## Options

- **As many as memory allows.** Not built. On 80 workers that is minutes of queue at the owners, and all of it is still
  sent after a client stops reading.
- **A fixed, even share of the quota**, 1.5 s of it. Tried by setting the window's change to zero.
- **Feedback.** Owners return how long each call queued for a permit. The window grows while that is short.

`bench job --placement ONE_HOT_FILE --quota 5000 --rows 1600000 --seed 5` puts 80% of the work in one file:

| Window | Time (the limit is 35.4 s) | Steady quota use |
|---|---|---|
| fixed share | 108.4 s | 32.9% |
| feedback | 40.6 s | 97.9% |

So skew needs no exchange: the few workers that have rows open their windows, and the hash to owners spreads the calls.

## The first feedback rule was wrong

It (bab3673) added a row for every answer while the queue was under 0.3 s, took half a row off above 1.8 s, and had a
floor of 16 rows. Calm runs held 98 to 99% of the quota, which hid the trouble. In a run with killed nodes, arrivals fell
to 130 a second while work was left. Logging each task's window every second showed why:

| Second | Windows of the tasks | Queue | What was happening |
|---|---|---|---|
| 20 | 2,400 to 5,800 | 1.3 s | steady |
| 36 | 23,000 to 40,000 | 0.1 to 1.5 s | a replay: stored answers came back at once, and each one opened the window |
| 52 | 7,500 to 18,000 | 6 to 14 s | the queue that this made |
| 70 | 21 to 1,031 | 0.2 to 1.3 s | news of that queue was 10 s old, so the windows kept shrinking after it had gone |

The tasks also recovered at very different speeds. One stayed under 50 rows for 8 s while another had 25,000, and so
finished its splits late and alone.

Two changes fixed it (bfc8e43). Only answers that caused a request move a large window, and no window falls below its
task's even share. The same run went from 93.0 s to 87.3 s, and windows stayed between 2,800 and 10,500 until the end.

A replay does not need that floor. With `pack_rows = 16` it kept 45,000 rows waiting in each task, and the collector took
a tenth of the CPU. Now the window narrows to 8,192 rows until an answer is paid for again.

## LIMIT needs no protocol

The plan was for the coordinator to hand credits to workers. But a limited predicate may have only n + W x B rows open,
and one task can keep that many in flight. So it runs as one task and counts locally. A client's fetch size uses the same
counter, raised at each fetch.

What did go wrong was the scan below it. It began with one task and doubled for every 50 ms that its reader waited. On a
local disk the first page came sooner than that. On 80 workers over MinIO it did not, so every `LIMIT 100` reached all 80
and slowed the store further: 300 analysts waited 9 s at the median and 32 s at p99. Now (596141a) it widens only when a
whole split was read in vain. With that, and with a table's file list cached, which landed in between, they waited 1.3 s
and 1.9 s beside the job.
