# Pages of calls

**Problem.** A call took ten times the CPU of a prototype that only hashes, sends, parses and logs. The aims were 2.5 times less for a call and an embedding, 3 times less for a stored
answer, and 130 s for the reference job. **None was reached by these changes.** The calls loop got cheaper, but no gain in the cluster's total has been shown.

All runs are `bench calls` on 3 workers and 8 cores of a machine whose load average went from 8 to 77, one run each. The unchanged code took 42 microseconds a call in one run and 62 in another.

## What each change gained

Microseconds a row, from async-profiler. The answer store's thread did not change, so it shows how the machine did.

| | cb481b36 | With templates, one HTTP/2 buffer and pages | And the smaller changes |
|---|--:|--:|--:|
| Rows | 1,000,000 | 700,000 | 500,000 |
| A call: the loop | 34.0 | 28.3 | 26.5 |
| of which choosing, encoding and sending | 10.7 | 6.6 | 6.5 |
| reading and delivering the reply | 14.2 | 12.9 | 11.3 |
| ending its look-up | 2.1 | 1.0 | |
| A call: the answer store's thread | 6.5 | 7.4 | 8.5 |
| A stored answer: the loop | 5.0 | 3.2 | |
| the call operator | 2.8 | 2.5 | |
| the answer store's thread | 2.1 | 1.9 | |

The smaller changes keep the index of outcomes on the heap, parse each label's JSON once, and compare options by identity. Decoding a vector went from 16.6 to 7.4, and spools hold it in half the bytes.

Side by side with ab2ea7d3 on the same overloaded cores, a third round of 400,000 calls took 68.5 against 68.7. That release has no table of outcomes. Neither was warm: the second rounds took 87 and 93.

## Options

| option | verdict |
|---|---|
| Only arrays on the asking side | Not built. A straggler would hold its whole page, or pages would need compacting. Each call keeps one small object, and pages carry those between threads |
| Flights only for a page's misses, with no second look-up | Not built. Another flight can buy the key meanwhile, and it would be paid for twice. So pages skip flights only while most calls hit |
| Our own HTTP/2 writer, with Netty's frame reader and HPACK (chosen) | Sending was the dearer half |
| Headers encoded once, outside HPACK's table | Not built. A long token would go with every request |
| Several loops, by shard | Not built. The answer store, the homes, the accounts and the fair queue all live on one loop. One thread still caps a worker |
| Parsing replies on other threads | Not built. It is a tenth of the loop |
| Other compiler options, or an AOT cache | Not tried again; see [the earlier trials](cpu-of-a-call.md#the-compilers). Before these changes, compilers were 37% of the samples of `bench job --rows 1000000` |

## Wrong guesses

- Reading a reply without a tree gained little. Most of its time is Jackson's tokenizer.
- Futures and callbacks were a small part of the call operator. Hashing, spooling and first touching a text are most of it.
- The first HTTP/2 writer returned the window for each frame of a cancelled stream. Jetty limits the rate of updates on closed streams, and ended the connection. `RealServersTest` caught it.
- The first benchmark alternated its statements, which kept the compilers busy, and counted a background merge of the tickets as 4 microseconds a call.

What is left in the loop is spread thin. Much of it seems to be cache misses on state that was last touched when the request left.

## The cap of one loop

One thread still caps a worker. This is what it spends at 771d52c7, by `bench calls --workers 1 --worker-memory 8g --rows 500000`. It is one run under async-profiler, on 8 cores of a
machine whose load average was 60 to 100. The third round made **31,000 calls a second**, for 48 microseconds of the cluster's CPU each.

| The loop's microseconds a call | | Could it leave the loop? |
|---|--:|---|
| Settling a reply and delivering its answer | 6.0 | No |
| Choosing a request, with its budget and permit | 2.5 | No |
| Handling frames that arrive | 1.5 | Only their decoding |
| Checking the answer | 0.3 | No: it updates `Dialect` and `SchemaTrust` |
| Not attributed | 4.7 | Unknown |
| Reading HTTP/2 | 2.6 | Yes |
| Parsing the reply | 2.4 | Yes |
| Writing HTTP/2 | 2.0 | Yes, if the lease is still checked just before the write |
| Rendering the request | 1.1 | Yes, once its template is chosen |
| Flushing frames | 0.9 | Yes |
| **All** (the parts are rounded) | **23.8** | |

The profile's windows are 2 s long, and it saw 38.5 microseconds in the whole worker, so these may be low. A stored answer took about 2 in the loop, and an embedding about 64, of which parsing was 8.

The caps below are estimates from that table. They assume a core for the loop alone, and that handing work over is free. **None of the options is built.**

| option | left in the loop | calls a second | what it needs |
|---|--:|--:|---|
| As it is | 23.8 | 42,000 | |
| Parse on other threads | 21.4 | 47,000 | `Prompt.Decoder` split into parsing and judging. A request that is aborted between the two must be billed once |
| Move all that is marked "Yes" | 14.8 | 68,000 | `Sender` now takes a free stream and a permit, checks the lease and writes, in one turn. With a queue after the permit, streams must be reserved and leases read across threads |
| Several loops, by shard | 23.8 each | 42,000 each, at best | Permits, accounts, the fair queue and the answer store, divided or shared among the loops |

So moving the pure work gains about 1.6 times, and only several loops would grow with the cores. Each worker has its own loop, so several workers on a large machine should do the same. That was not measured here.
