# Commits outside the store

**Problem.** A job [commits exactly once](jobs-exactly-once.md) because its rows and its receipt are one entry of our log, fenced by its epoch. A write to an
Iceberg catalog, or to a file, commits in a system that knows nothing of epochs. A reply can be lost, a frozen coordinator can send late, and other engines
can remove the evidence. The options below were weighed by reading Iceberg's client and server. Only the chosen ones were built.

## The protocol

| option | result |
|---|---|
| Iceberg's own commit loop | It does not outlive its process, and gives up if a snapshot is not there at once, though the request may still be on its way |
| Put the job's id in the snapshot's summary, and look for it before each commit | Repeats the write once that snapshot has expired |
| A table property as a receipt | Survives expiry, but adds a property for each write to somebody else's table |
| Store the request, and send the same one again | Safe, but a new table's request holds the catalog's default properties, which may be secrets |
| **Store what identifies the attempt, fenced by the epoch. Judge it from the target, and prepare the next on that same state** | Chosen |

All attempts of a write have one snapshot id, made from the statement's id. What proves that an attempt did *not* land is its sequence number. While the table has not
reached that number, the attempt is open, and a new one competes for the same number, so at most one lands. Once another snapshot has it, the attempt is lost. If neither a snapshot nor a
manifest has it any more, nobody can know, and that is 08007. Format 1 has no such numbers, and is refused.

The first sketch judged an attempt and then loaded the table again to prepare the next. The old request could land and expire in between, so both now use one load.
It also took 409 for proof. Iceberg's HTTP client repeats a POST after a 503 with `Retry-After`, so even a refusal is checked against the table. The code then still believed a refusal when the evidence
was gone, which the simulation found at seed 396 ([Z1371](bugs/fixed/Z1371-repeated-commit-is-taken-for-refused.md)). It now passes 1,500 seeds. Of five planted faults its first 40 seeds caught three, so it got cases for the other two.

A cancel cannot recall a request. Every way of stopping a job goes through `JobEntry.stop`, so that is where a stored attempt turns the error into 08007.

An export is the same problem with another kind of evidence: the version of the file that it replaces, and the hash of what it sent.
A takeover removes the unfinished uploads of earlier runs, which stops a late rename in a folder. That was the only fence at first, but a small S3 object is one PUT, and has nothing to remove.
So every export now checks that version just before it finishes, and on S3 the PUT or the completion also carries `If-Match` or `If-None-Match`. The check alone leaves a gap, and the condition alone cannot see a rewrite with the same bytes.

That still took a missing file for one that was never sent ([Z1466](bugs/fixed/Z1466-write-that-leaves-no-trace-is-repeated.md)). So an attempt now records its stored upload, and whoever tries next finishes that same one. Landing uses it up.
We first meant to abort the upload and make a new one. But an abort's reply does not say whether the upload had landed, and a crash after it would leave a new file in doubt for good.
A small export to S3 now takes three requests in place of one.
Sending small files in parts was the other option, but removing them needs a permission that is often withheld.
A first attempt reads the version after its rows are written. Reading it before would turn any change during a long upload into 08007.

**What cannot be closed.**
- A catalog forgets a table that is dropped or renamed, and then looks as if our creation never arrived. We look for the metadata file that a commit leaves, and for a purge of our
  manifest list. A catalog that leaves neither would get the table again. So would any, from a frozen coordinator that wakes after the table was created and dropped,
  unless it [takes idempotency keys](bugs/Z3122-dropped-table-is-created-again.md).
- A late PUT still lands if the key looks to S3 as it did before: without a file again, or rewritten with the old bytes.

These are [Z1466](bugs/fixed/Z1466-write-that-leaves-no-trace-is-repeated.md). The list had two more, which an independent tester (a model) showed could be 08007: a job that is resumed
from a backup ([Z1460](bugs/fixed/Z1460-restored-job-repeats-its-write.md)), and a file that is gone at a takeover ([Z1461](bugs/fixed/Z1461-export-is-repeated-at-a-takeover.md)).

## Where the rows wait

A job that calls models, and every export, first writes a scratch table in our store, in pieces. Writing to the lake all night would leave a small file for each piece, which we cannot merge there,
and files that look like orphans to the lake's upkeep. Streaming an export would make a takeover scan everything again. Sort keys are stored with the rows, so `ORDER BY` holds.
Statements, and jobs without calls, write straight to the lake. With its second pass, the overnight job took 100.3% of its time on our own tables for 72,000 calls, and 101.1% for 95,000.
An export of 6 million rows as Parquet took 7.4 s as a job and 6.6 s as a statement, in one run each.

## Types

The first plan was to keep exact SQL types in table properties, as our own tables do. But those properties are also how a scan knows that it may trust a table's statistics as ours,
and they go stale when another engine widens a column. So a catalog's table has Iceberg's types only. An unbounded `numeric` would then be text even to us, and is refused with the cast to use.
A tester weighed casting `avg` and `sum` unasked. That would round values or overflow after a night's calls, whereas the refusal comes before the first, so it stays.

A table's creator gets no grant on it. Grants go by name, so it would also cover whatever later takes that name.

**Not tried:** any catalog but Iceberg's own test server. Each node stages a new table again to get its keys, so a catalog that stages a name only once is refused ([Z1463](bugs/fixed/Z1463-catalog-that-stages-once-fails-at-the-commit.md)).
