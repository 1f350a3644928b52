# The call path

## The problem

The owner's side was 13 classes in one reference cycle, and read the real clock on 23 lines, so the simulation ran a stand-in for it. Spending
was counted in five places that disagreed: ten timed-out statements sent 578 requests, and `system.usage` showed a cost of 0. Most faults
that cost money were there.

## What is shared

The old flight was shared whole: its attempts, its failures and its verdict. That is why an analyst's query could fail the overnight job, and why a
cut-off under one cap reached a statement with a larger one.

| option | verdict |
|---|---|
| Keep one shared call, and give each failure a list of those it binds | Not built. Every kind of failure needs its own rule for who hears it |
| Share only the value (chosen) | Each site has its own call. The flight lets one be under way at a time, and gives a value to all. After a failure the others ask for themselves |

That costs a second bill when two statements meet the same refusal. It also removed a class: a hedge is now just another request for an input that
is under way, whoever sent the first. So a statement can hedge a request that it only shares, or has inherited.

The cycle went by giving each layer a small interface for what it tells the one above. `LayersTest` checks classes as well as packages, with `jdeps`.

## Remembering a failure

A billed failure must be bought once in a run, through a takeover, and be invisible to everyone else.

| option | verdict |
|---|---|
| In the owner's memory | Lost with the owner, and unbounded |
| Under the value's key, with a flag | Two statements overwrite each other's, and a failure can replace a paid answer |
| Under a key derived from the run | Right, but doubles every look-up |
| The same, with a mark on each shard that has one (chosen) | One extra look-up for each shard, and two for each key only in shards with failures |

## One bill

A request ends in one `Bill` on its node's account. The budget, `system.queries`, `system.usage` and the daily limits are sums of those. An account now waits
for its first grant even when nothing limits it. That comes in the same round trip as its lease, and lets a limit set later bind a running job.

The ledger also decides when a statement fails, because no owner can. One owner's key may be the only stale one, and 150 failing rows are five for each of 30
owners. A failed row is held until the ledger has counted it, or a small statement would commit its NULLs before the verdict.

## Texts

The first plan had the owner drop a text once it was sent, and fetch it from the asker for a retry. That makes every retry and hedge wait for a round trip to
a task that may have ended. Both sides now keep texts in memory up to a bound, and long ones on disk past it. The reference job never reaches the disk.

Answers had no bound at all: 150,000 vectors killed a 1 GB owner, whose links could not drain them. They now wait on the heap, counted, and a statement with 4 MB
waiting reads and buys no more.

## The simulation

Everything but the answer store and the sockets runs as in production, frames and JSON included. The control plane is a stand-in, since it has its own simulation.
A schedule takes about 80 ms.

It found a hang within its first seven seeds. A statement with a budget needed a probe and had no rows queued, so it claimed no budget, and the probe never went. Its
first run beside checked packing found that an embedding model with `pack_rows` was audited like a chat model.

Four bugs are planted around the real code on every run. Once, 22 more were planted in its source, one at a time: an unstored failure, an unbilled abort, a leaked permit, a shifted
batch and so on. The simulated tests caught all 22, and the random schedules alone 19. The author of the tests chose them, so that is a ceiling. The simulation also missed a fault
that a real cluster showed: see [blame](blame.md#calm-times).

## CPU

The reference job, both versions side by side on an overloaded 32-core machine, in seconds of thread time, one run each:

| threads | 26a98fa | first version | with the changes below |
|---|---|---|---|
| call loops | 66.4 | 72.8 | 68.1 |
| answer store | 10.5 | 13.8 | 12.4 |
| whole cluster, other changes included | 181 | 210 | 202 |

The aim was no more than before, and it is missed by a little in the loops and by 12% in all. Most of the rest is in the drivers, their timers and the compilers.

Telling askers which calls have left flushed the links too often, since that was urgent at an eighth of a lane's queue. It is now urgent when it equals the queue. A long statement
with no limit reports every 600 ms, not 200, and a request's length no longer churns the HTTP/2 header table. Before those, linked hash sets for each call's state took 6% of the loop's
samples, mostly in cache misses, and became intrusive lists. The largest single cost left is parsing the reply as a tree, at 13%.
