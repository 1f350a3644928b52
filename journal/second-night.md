# The second night: races, schedules and materialized views

## A job that loses a race

A one-row `UPDATE` or an `OPTIMIZE` of its target failed an `UPDATE` job at its commit, after every call was paid. `RESUME`
failed the same way, since it ran on the same snapshot.

| Option | Verdict |
|---|---|
| Lock the table for the night | Blocks every writer for hours to save one job |
| Run again on a whole new snapshot | Breaks the rule that a job reads its sources as they stood at `SUBMIT` |
| **Move only the target, and keep the pieces whose splits still exist** | Built. With 12 files and two small updates of one of them, only that file's samples are bought again |

That alone starves under steady writers: a loop of `UPDATE`s beat the job three times in a row in the test.
So after three losses the job claims the table in the catalog, and other changes give way. A claim decides no result, so it
may end by the clock, after 15 minutes, and needs no fence.

## Schedules

The latest run of a schedule is an ordinary job of the same name, so takeovers, `WAIT`, `CANCEL` and `RESUME` needed no
second form. One commit starts a run and moves the schedule's next tick past the present. That gives once for each tick, no
overlap and one catch-up run, with no state but that time. A name for each run (`nightly_20270105`) would have needed a
rule for each of those statements.

A time of day is matched on the clock face and then placed in the zone, so `0 2 * * *` still runs on the night when 02:00
does not exist, and once on the night when it comes twice.

## Materialized views

**Remembering answers.** The view's rows do not hold its calls' inputs, so they cannot serve as its memory.

| Option | Verdict |
|---|---|
| A hidden table of input hashes and answers, joined before each call | A join for each call site, with guards and chains to rewrite. Not built |
| A generation of the answer store for the view alone, with no expiry | Built first: the model is bound with another generation, and nothing else changes. But a view over the query of last night's job bought all 20,000 answers again |
| The model's own generation, with answers that do not expire | `CLEAR MODEL CACHE` could then not erase it. Not built |
| **The view's generation, which copies from the model's and writes to both** | Built. Each answer is stored twice until the model's copy expires |

The generation was hashed into each key, so the two copies had different owners. Keys are now hashed with one salt for the model's life, and the generation
changes only the bits that do not pick the shard. For a model of format 1 the salt is its generation at the upgrade, so its keys stay. A vector is copied only
if both generations' vectors are of one model.

The generation is committed before the view is, under its name. A random one would have lost all that a failed `CREATE`
had paid for.

**Reading only what changed.** A refresh runs in [pieces](durable-pieces.md), and the view keeps the list. The next one
keeps each piece whose splits are unchanged, and so its files. Tracking by source file instead would have made the first
run one group, which any update invalidates. A piece with a failed row is done again whole, from the view's own answers.

| View of a scan, a join to 1,000 rows and `ai_summarize` | `CREATE` | `REFRESH` after adding 0.1% |
|---|---|---|
| 400,000 distinct texts | 77.1 s | 1.0 s, 400 calls |
| 40 million rows of 20,000 distinct texts | 45.5 s | 0.28 s |

One run each: 4 workers of 1 GB on one busy machine, and the fake model at 6,000 requests a second with no slow tail.

Later, on an idle machine, the first run of the second case fell to 22.3 s and the refresh took 0.37 s: 1.7%, against a target
of 1%. The floor is a commit and two small plans, and in that table the added 0.1% of the rows holds every one of the 20,000 texts. With 3 million
texts, so that calls bound the first run as they do in practice, it was 0.7% with 3,000 new texts. We give both.

## What made a table

| Where to record models and prompts | Verdict |
|---|---|
| Iceberg's snapshot summary | Our metadata keeps only the current snapshot, so the next write or `VACUUM` would lose it |
| The audit | Written up to 10 s later, lost with its coordinator, and does not know whether the transaction committed |
| **A catalog entry for each table and set of prompts, in the commit itself** | Built. A night adds about 150 bytes to one entry. It is bounded, at 20 sets of 100 commits |

The statement's text would not do as the prompt: `REFRESH MATERIALIZED VIEW digest` reads the same after its function is replaced.
