# What is left of a call

## The problem
The aims were 13 µs of CPU for a row of the whole-table job, 15 for a call, 3 for a stored answer and 100 s for the reference job. **All four are still missed.**
The plan, [for the second time](pages-of-calls.md), was to keep calls in arrays from the operator to the store, since a row made 10 kB of garbage.

Profiles by async-profiler showed that this garbage was mostly not the calls' objects. In the whole-table job, 57% of it was byte arrays, mainly copies of texts, and 17% the proxy's features. The objects for each row and call were under a tenth.

## What changed
| Change | By itself |
|---|---|
| [Rounds](rounds-of-frames.md) | A sixth of the messages, with 80 askers |
| Asks and answers travel in pages, and a lane finds its calls in arrays by their ids | Of the loop's time for a call, reading frames went from 2.5% to 1.2% |
| A waiting call has no list, map entry or boxed id of its own | With that, from 23 live objects and 808 bytes to 12 and 597, at asker and owner together, by a heap histogram |
| The answer store takes each step of a look-up for a whole page, and forgets its ring without clearing it | No gain was shown |
| A text is searched for a thought's tags eight bytes at a time, and not as a string | From 10% of the loop to 2%. The strings had been a tenth of the garbage |
| A short reply is scanned without Jackson, and a pack's JSON is parsed once | With the next row, parsing went from 13% of the loop to 7% |
| A busy loop has other threads parse replies and check packs | They took 4% of the workers' CPU for unpacked calls |
| A query is small by its inputs, not its requests | Up to 2.5 million embeddings had gone through the coordinator's table of outcomes, as JSON |

The shares are from single profiles, on eight cores that other work overloaded.

## All together
Five benchmarks ran side by side on one machine of 32 cores, three times each with and without these changes, in turn. Every answer was checked. The changes included one to the reading of replies that was [later reverted](rounds-of-frames.md#options). That crowding makes each figure higher than a run alone gives.
**The host was busy, and less so with each run, which favours the changes.** The fairest pair is the third run without them and the second with them, whose cores waited for the host about equally.

| | Without | With | The fairest pair |
|---|---|---|---|
| Seconds that cores waited for the host | 863, 507, 249 | 692, 188, 1 | 249, 188 |
| `calls --rows 1000000`, 7 cores: a call, µs | 50.2, 49.6, 49.6 | 45.0, 33.8, 32.6 | 32% less |
| A stored answer | 8.3, 6.9, 9.3 | 8.9, 7.5, 7.3 | Within the noise |
| An embedding | 267, 273, 187 | 161, 179, 149 | 4% less |
| `calls --rows 500000 --workers 1`, 5 cores: thousands of calls a second | 19.8, 23.3, 27.6 | 27.6, 36.5, 35.7 | 32% more |
| An embedding there, µs | 181, 214, 185 | 134, 295, 130 | Within the noise |
| The whole-table job, 8 million rows on 3 new workers, 10 cores: µs a row | 46.6, 40.4, 36.9 | 35.1, 33.3, 30.8 | 10% less |
| The reference job, 8 cores: CPU seconds | 316, 305, 272 | 263, 240, 210 | 12% less |
| Its quota use in the steady state | 84.2%, 90.2%, 95.5% | 92.4%, 95.6%, 97.0% | The same |

## What stands in the way
A warm whole-table job, on two workers, before the waiting calls were made smaller:

| | Share of the workers' CPU |
|---|--:|
| The proxy's features and scores | 28% |
| The loop, with all its routing, flights, requests and replies | 18% |
| The rest of the call operator, of which hashing is 3% | 14% |
| Garbage collection | 10% |
| Reading ahead, through the disk | 7% |
| The scan | 6% |
| The compilers | 5% |
| The answer store's thread | 4% |

The proxy, the scan and the read-ahead alone are about 12 µs there, so no change to the call path reaches 13.
An unpacked call's loop has no part over a tenth. Much of it is the first touch of state that was made when the request left.
In the reference job over a pool, the compilers took 47% of the workers' CPU after 25 s.

**One thread still caps a worker,** at about 36,000 unpacked calls a second on that machine. Rendering stays on it, at 7% of the loop, since a request is written in the turn in which it gets its permit.

## Options
| option | verdict |
|---|---|
| Flights, queues and waiting rows as arrays too | Not built. By the profile above it would gain about a tenth. Every rule of blame, hedging and budgets singles out a call, and with 1% stragglers nearly every page would need compacting |
| The proxy's features without branches | 5.2 µs a text against 4.0, in a prototype |
| Finding its features first, and dropping repeats by stamps | 3.7 against 4.0, with 256 kB more for each driver. Not taken |
| One timer for all of an owner's gateways | Not built. It would save some hundred wake-ups a second, but permits would idle longer, and quota matters more |
