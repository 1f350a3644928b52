# Token limits

## The problem

Each request held its prompt and its whole output cap for a minute. With answers of 50 tokens, summaries used 48% of the limit, and a cap of 4,096 left 4%. Turns were
by request, so a job with 20 kB rows took 93% of the limit from one with short rows.

## Counting

`token_counting` names the gateway's rule. Under `usage` a request reserves its prompt and cap, and gives back the rest with its reply. Reserving only the likely answer would be
faster, but a run of long answers would then pass the limit before anything could be corrected.

## Open requests

No client knows a text's count before the gateway gives it, and estimates from earlier texts [passed the limit](bugs/Z2022-denser-texts-pass-a-token-limit.md). So at each send, the minute's settled tokens and the most that its open requests can count must fit the limit.
That is also all that is needed: the pace still goes by the estimate, and the room comes back with the reply. With answers of t seconds, and a most that is k times the count, 60 / (60 + (k - 1) t) of the limit is used, less k - 1 times one request. A gateway with no token limit, as in the reference job, loses nothing: on 900,000 rows its median of three runs was 46.1 s, and 46.3 s before.

| Option | Verdict |
|---|---|
| A token for each byte while a request is open | Chosen. With k = 4, the simulation used 91%, 67% and 40% for answers of 2, 10 and 30 s, against 99.7% |
| The same, up to a twentieth of the limit | Not built. It holds only where answers are quick, and there it saves nothing |
| A bound from the kinds of character | Not built. Random letters take over twice the tokens of English, and look the same by kind |
| The model's own tokenizer | Not built. It would cost nothing, but is unknown for many models, and for any alias |

An independent tester (a model) measured the use on three workers, at four bytes a token. No case passed the limit.

| Limit | Texts | Answers | Before | After |
|---|---|---|---|---|
| 3 million | 4 kB | 0.3 s, and 1% of 20 to 40 s | 98.6% | 94.6% |
| 1 million | 500 bytes | The same | 93.3% | 89.2% |
| 300,000 | 500 bytes | 2 s | 92.9% | 80.1% |
| 1 million | 500 bytes, embedded | 0.3 s | 98% | 88% |
| 200,000 | 40 kB | 0.3 s | 96% | 80% |
| 30,000 | 2 kB; 8 kB; 30 kB | 0.3 s | 99%; 96%; 76% | 93%; 75%; 25% |

After [Z4120](bugs/fixed/Z4120-stall-after-a-cancel-under-a-token-limit.md)'s fix, each was within a point of that. Where the gateway closes 5% of its connections, 82% is used, and was 98%.

The chosen option was once undone because four cases of `QuotaUseTest` failed. Their stand-in for the permits counted the spare tokens toward the pace, which the real permits never did. It now has a minute's window instead, and those cases pass unchanged.

## Learned caps

Where the cap counts, the only gain is a smaller one. An owner keeps a histogram of answers as a share of their full cap, not in tokens. That one figure serves a translation, whose
cap grows with its text, and a pack, whose cap grows with its rows. The cap is the step above the one that 199 answers in 200 fit.

Simulated: 20,000 rows of 500 bytes, log-normal answers of about 49 tokens, 6 million tokens a minute, 3 owners, from start to end. The share is whole answers and their prompts over the limit.

| rule | full cap | share | asked again |
|---|---|---|---|
| `prompt_plus_cap` | 256 | 75% | 0.09% |
| `prompt_plus_cap` | 4,096 | 63% | 0.09% |
| `usage` | 256 | 98% | 0.09% |
| `larger`; `prompt` | 256; 4,096 | 130%; 132%, as answers count for nothing | 0.09%; none |

The second row pays for learning: each owner's first 64 answers take the full cap. A longer job approaches the first row. With an 800-byte instruction and short rows, packs of 16
took 9.5 s against 46.7 s, measured before packs were audited.

On a real cluster of 3 workers and a busy machine, one run each, the overnight job on 200,000 distinct tickets at 20 million tokens a minute:

| rule | seconds | real tokens over the limit, start to commit | busiest minute |
|---|---|---|---|
| `prompt_plus_cap` | 120.6 | 86% | 19.94 million |
| `usage` | 109.1 | 95% | 19.92 million |

The command is `bench job --workers 3 --placement ALL_OPEN --repeats 0 --answer-tokens 50 --tokens-per-minute 20000000 --rows 200000`.

Summaries alone, on 150,000 rows of 500 bytes with answers of 50 tokens, from start to commit. No request was refused.

| rule and full cap | seconds | share of the limit | at 26a98fa |
|---|---|---|---|
| `prompt_plus_cap`, 256 | 106.9 | 79% | 48%, by arithmetic |
| `prompt_plus_cap`, 4,096 | 109.3 | 77% | 4% |
| `usage` | 88.5 | 95% | |

## Turns

A turn now weighs the share of a second's quota that it uses, in requests or in tokens, whichever is more. Weighing by tokens alone would be unfair where requests bind. The jobs' floor
of a fifth became a weight of 1 to 4 in the same queue, which removed its counter.

## What the bound costs the real night

`bench tokens` ran three times on each commit, alternately, on 32 cores. The second has all the fixes up to it, and not only this one.

| Commit | Seconds | Over the limit | Busiest minute, of 600 million |
|---|---|---|---|
| 87087111 | 237.4, 233.5, 233.6 | 1.06 to 1.08 times | 595 million |
| 9f18b497 | 247.0, 250.7, 247.6 | 1.13 to 1.14 times | 577 million |
