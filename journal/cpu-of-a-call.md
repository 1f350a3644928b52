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

Each would improve this benchmark. None was taken: compiling is paid once in a process's life, the first two nearly double
the cost of each call for good, and the third changes how every SQL kernel is compiled. `bench job --warm` shows the job
with and without that one-time cost.

## Where it ended

The target is missed: on a quiet machine, 257 s on new JVMs and 138 s on warm ones. What is left is spread thin over Netty's HTTP/2 codec, system
calls, JSON and hash tables. Bursts of 20 ms or a codec of our own might close some of the gap. They were not tried, since
two cores across the cluster limit nothing while the quota does.
