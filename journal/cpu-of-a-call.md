# The CPU of a call

## The problem

The reference job met its time on its first run, 75.5 s, but used 421 s of CPU against a target of 100 s. Figures here
are from per-thread CPU times and JFR's CPU-time samples on a busy 32-core machine, one run each, unless they say quiet.

| threads | first 20 s | other 54 s |
|---|---|---|
| JIT compilers | 90 | 33 |
| calls loop | 47 | 102 |
| drivers | 15 | 22 |
| answer store | 10 | 26 |
| node links | 9 | 18 |

## Wake-ups, not code

The profile was flat, and everything in it was several times slower than it should be: 16 us to parse a 300-byte reply.
A worker handles 1,900 requests a second, so its loop woke for one or two at a time, and I took the cause to be cold
caches. Doing the same work in bursts bore that out.

| change | effect |
|---|---|
| Send every 10 ms, not 3, and read a busy HTTP/2 connection only with the answer to its PING | calls loop from about 120 to 65 us a request |
| Messages between nodes wait 100 ms, not 50; replies parsed as trees, not bound to records; a heap that G1 does not shrink | steady total from about 2.5 to 2.1 cores |
| The call operator wakes every 100 ms, not 10; a hashed write buffer | to about 1.8 cores |

Waiting is relative to what is open: a lane flushes at once when it holds an eighth of its open asks, and a connection
rests only above 128 streams, for a sixteenth of the latency at most. So a small query hardly waits. Steady quota use
stayed at 99%.

## The compilers

Eight JVMs each compile the same Netty, Jackson and Parquet code. 750,000 rows:

| JVM options | total | of it, compilers | calls loop, after 20 s |
|---|---|---|---|
| **default** | 203 s | 86 s | 16 s |
| C1 only | 151 s | 8 s | 29 s |
| C2 kept away from the call path by a directive | 188 s | 40 s | 28 s |
| `MaxInlineLevel=5`, `InlineSmallCode=800` | 175 s | 60 s | 17 s |

The first two nearly double the cost of each call for good, and were not taken. Inlining limits were at first refused too,
for fear of what they would do to SQL kernels. Measuring showed that fear to be wrong. The whole job, one run each, on four
cores of a busy machine:

| JVM options | C2 | calls loop |
|---|---|---|
| default, over five runs | 45 to 52 s | 35 to 41 s |
| C2's thresholds about ten times higher | 46 s | 48 s |
| C2's thresholds a third as high | 55 s | 38 s |
| **`MaxInlineLevel=6`, `InlineSmallCode=800`, `FreqInlineSize=120`** | 30 s | 41 s |
| 4, 400 and 60 | 24 s | 46 s |

On a quiet 32-core machine the chosen limits took C2 from 100 s to 57 s, and the calls loop from 60 s to 64 s. With
`bench sql --scale 2 --tickets 5000000`, twice each, TPC-H went from 1.94 times DuckDB to 1.95 and 1.99, and the ticket
scans from 1.89 and 1.93 to 1.84 and 1.88.

Each JVM also sizes its compiler and collector threads for the whole machine. On 32 cores, `CICompilerCount=3` with
`ParallelGCThreads=4` took 175, 172 and 176 s, in turn with 184, 171 and 178 s. That is no gain, and it was not taken.

Later, on 600,000 rows and an overloaded machine, one run each:

| JVM options | total | C2 | calls loop |
|---|---|---|---|
| **as above** | 119 s; 128 s | 39 s; 39 s | 32 s; 42 s |
| No type speculation, and C1's thresholds five times higher | 129 s | 35 s | 40 s |
| No uncommon traps, so that nothing is compiled twice | 123 s | 44 s | 32 s |
| An AOT cache of 80 MB, recorded from a worker that ran the job, beside the second figure above | 124 s | 39 s | 36 s |

JDK 25's cache holds profiles but no code, so C2 still compiles its 1,600 methods on each node, and the incubating vector module keeps the module graph out of it. Three percent, within the
noise, did not pay for a training run in every build.

## Wake-ups again

Counting context switches found what the flat profile hid. One run each, on eight cores of a busy machine:

| change | context switches | cluster CPU |
|---|---|---|
| before | 905,000 and 925,000 | 152 and 150 s |
| **One pause at a time in the call operator; asks and look-ups handed over in batches** | 531,000 | 123 s |
| **Inlining limits** (the machine was busier for this run) | 525,000 | 130 s |
| **Links between askers and owners run on the calls loop** | 391,000 | 113 s |
| and messages wait 200 ms, not 100 | 362,000 | 121 s |
| three owners instead of eight, without the last two | 300,000 | 98 s |

The first was a bug. Each answer that found the operator's inbox empty started a timer, and an answer from the hot cache
always found it so. Every wake-up thus arranged more, and the drivers handled a few rows at a time.

Fewer owners gain most, since fewer JVMs compile the gateway client and each sends larger bursts. But one death would then
idle a third of the quota, so it was not taken. Bursts of 20 ms saved nothing measurable and cost about 1% of the quota.

## Fewer JVMs, not faster code

After the call path was rebuilt and jobs ran in durable pieces, the job took a tenth more CPU. Side by side with 26a98fa, by thread: drivers 4.5 s more, the pieces' polls and timers 5 s,
the compilers 3.5 s, the answer store 2.4 s and the calls loop 2 s. No method of ours had 1% of the samples, so I looked for work that need not be done at all.

Eight workers each compiled the scan, the call operator and the writer, in order to ask about 2,700 rows a second, which one of them can do many times over. With two asking, the job took 167 s
where it had taken 191 to 198. Four stayed, since that leaves room for slower answers. The owners are still eight, because their number sets what a death costs.

Four were too few at a median of 10 s, and the cause had been there with eight. A task may hold a quarter of its node's pool, which on 1 GB was 4,700 rows a second. So the last task of a job
used a third of the quota for 23 s. A task whose waiting rows take over a third of its room now asks for company, and a row sets aside no room for an arm of a `CASE` that it does not take.

On a quiet machine, in turn with 26a98fa, the job then took 166, 182 and 187 s against 196, 180 and 165: level, where I had hoped for less. 5.2 million rows at 10 s went from 413 s to 397.
The last task still runs alone for about 12 s.

Smaller things: a busy call operator has one timer, not two, and each node encodes one call's messages at its start, since a first call waited for Jackson and Netty on three nodes in turn.

## Calls that only wait

Beside 67,000 waiting calls a text search was slower, though the calls loop had next to nothing to do. A worker's collection
log on six cores showed why. The scan fills the young generation every half second, and the waiting calls and their rows, about
60 MB, are copied each time. Most pauses went from under 12 ms to between 15 and 45 ms.

The obvious cure is to promote them sooner. The search's time in ms, idle and then waiting, as the median of alternating runs:

| `MaxTenuringThreshold` | 6 cores, three runs | 32 cores, four runs |
|---|---|---|
| **15, the default** | 134, 166 | 173, 183 |
| 1 | 145, 183 | 176, 173 |
| 0 | 156, 182 | |

It helps a little where the target is met anyway. Where it is missed, it narrows the gap only by slowing the idle case, so it
was not taken. What is left to try is a scan that allocates less: this one makes about 2 GB of garbage a query.

Comparing idle with idle also found the benchmark biased. Waiting rounds always came second, and only they followed a rest, and
a short query looked 10% to 14% faster in them with no call open. With the rounds treated alike, 5% to 10% of that remains.

## Where it ended

The target is missed; [the benchmarks](../docs/internals/benchmarks.md) have the figures. Compiling is still over a third of the
total. The rest is spread thin over Netty's HTTP/2 codec, system calls, JSON and hash tables. The machine matters as much as
the code: the same commit took 150 s on one AMD EPYC virtual machine and 272 s on another.
