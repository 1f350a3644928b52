# Stopping a function: checkpoints that measure the heap

Four small statements ended nodes, such as `string_to_array(repeat('a', 12000000), null)`, and `strpos` ran for minutes
after a cancel. Operators reserve what they hold, but a function's working memory was counted nowhere, and Java cannot
stop a thread.

| Option | Verdict |
|---|---|
| A limit in each function | What we had. Each new function can forget it, and 64 million characters are harmless as a string and fatal as a list |
| Charge every call its arguments times a factor | Not built. The factor is 2 for `upper` and about 50 for splitting, so one factor either refuses a 60 MB text or misses the split |
| Count what the thread allocates | Not built. Allocation is not use, and sessions run on virtual threads, which report none |
| Only catch `OutOfMemoryError` | Not enough. When small objects fill the heap, the error strikes any thread, after several full collections |
| Checkpoints that look at the real heap | Chosen |

`Effort.spend(bytes)` sits where values are decoded, built, split, joined and parsed. It throws if the statement has
ended. The figure only decides when to look: once a step has gone through a 32nd of the heap, it reads the old
generation's size, forces one collection above 80%, and fails above 70%. Light steps never fail, so a neighbour's
ordinary query is not blamed.

One allocation that is too large fails in the thread that asked for it and harms nobody, so the JVM no longer exits at
the first `OutOfMemoryError`; that becomes 53200. A node still exits if the error ends a thread or the heap stays full.
What is left open: an error that a library swallows on a shared thread, in the moment when the heap is full.

## What the seeded test found

`LargeArgumentsTest` calls every function with large arguments. Its first run found what reading had not:

- `log(1e-16000)` took 277 s inside the library. Logarithms now reduce their argument first, which also corrected
  `(1 + 1e-400) ^ 1e400`.
- After the run, ordinary statements failed with 53200. I suspected the pattern cache and then the JSON library's
  buffers. A heap dump showed 290 MB held by idle driver threads, each through its last finished driver.
- A table of 1,500 text columns failed twice over. The projection made a whole page of it at once, and the Parquet
  writer takes over 100 kB a column before its first row, so each page ended a file. Such rows now wait as pages and
  are written a whole file at a time.

Large plans broke links because each message passed whole through native memory, of which a 1 GB node has 92 MB.
Messages now cross it a megabyte at a time, and a list of constants travels as one array.
