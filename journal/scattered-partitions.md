# Rows scattered over many partitions

One million tickets were written into 365 and 3,650 daily partitions, on three workers of one busy 32-core machine (a load
of 20 to 60), one run each.

| | 365 days: files | time | 3,650 days: files | time | OPTIMIZE of those |
|---|---|---|---|---|---|
| 26a98fa | 6,570 | 4.7 s | 74,100 | 30 s | 123 s, leaving 54,144 |
| merge before the commit | 383 | 6.4 s | 3,650 | 114 s | |
| and prune a list of files once | 383 | 9.5 s | 3,668 | 47 s | 0.6 s |
| and one writer a partition in each task | 380 | 8.8 s | 3,667 | 28 s | 0.8 s |

The first guess, which the manual stated, was the writer's 64 MB. But the count, 18 to 20 files a partition, is about the
number of drivers: each had a writer, and each met every partition. OPTIMIZE had the same fault, so it never converged.

A hash exchange on the partition is the usual cure. It was not built: it sends a table with one hot month through one
writer, and the planner cannot estimate how many partitions a computed key has. Instead:

- A rewrite reads each partition's small files as one split, so OPTIMIZE needs no exchange.
- A write that has left many tiny files runs that rewrite on them before it commits. The decision is made from the files
  themselves, so skew does not matter.
- Within a task, a page whose rows span many partitions is dealt to drivers by partition. Other pages stay where they are.

The merge alone took 114 s. A profile put 77% of a worker's samples in turning the filter's 74,000 file names into a
pruning expression, once for each file.

The 365-day load is slower than before, since it writes its rows twice. An ordinary load by month copies each row once
more, which was 6% of a worker's samples.
