# One commit primitive: put-if-absent in the store

An acknowledged INSERT has to survive the loss of any node's disk. Table files have to live in a shared store for that
anyway, so the question was where the small, contended part lives: which version of each table is current.

## Options

- **Embedded Raft (Ratis) or etcd.** Neither was run. Either would make coordinators' disks precious and add a second
  durable system, while the data files would still need the store.
- **One metadata file name for each table version**, as Iceberg's file-system catalog does. It worked in a first trial
  (40 racing appends, none lost, 13 retries), but it cannot change two tables, or a table and a job's state, at once.
- **Iceberg's `S3FileIO`** checks for existence and then overwrites. It is no put-if-absent.
- **One numbered log for the whole catalog**, chosen. Transactions and exactly-once jobs are then a single entry.

## Which stores can do it

These are earlier measurements, from a trial before the engine was written: 200-byte objects, 6 shared cores, one run
each. A "double" is a key that two racing writers were both told they had created.

| store | racers x keys | doubles | power cut |
|---|---|---|---|
| directory: fsync, link, fsync | 32 x 2,000 | 0 | kept 500 of 500 |
| MinIO, one drive | 32 x 2,000 | 0 | lost 1 of 50 in each of 4 cuts; none with `MINIO_FS_OSYNC=on` |
| MinIO on four machines, through power loss, pauses, splits and a wiped disk | 3,596 keys | 0 | none lost |
| MinIO with more drives gone than its parity | 300 keys | 300 | |
| SeaweedFS, four filers, no fault | 32 x 2,000 | 2 | a single process lost 200 of 200 |
| Garage | 3,200 PUTs | every PUT won | |

So MinIO is what we test against. The start-up race would catch Garage and would most likely pass SeaweedFS.

## What the trial made us build

- Eight writers racing on four-node MinIO made 2.3 commits a second, though a lone PUT took 20 ms. So a coordinator
  sends one entry for all its waiting commits.
- Up to a quarter of conditional PUTs ended in a reset, and a retried PUT can get 412 from its own first attempt. So an
  entry has an id, and is sent again and read back until its number is decided.
- With two of four drives wiped, 191 of 300 stored keys answered 404 while a PUT answered 412. So a number that is taken
  but unreadable stops the commit, and the collector deletes only after a commit that it won.

## Decided while building

- A commit is a function of the newest catalog, not a list of expected versions. With versions, all but one of a batch
  of appends to the same table would fail and go round again. As a function, each is rebased on the one before it. The
  price is that rebasing writes Iceberg metadata while the batch waits, so concurrent small inserts gain little over
  serial ones (see [the figures](earlier-benchmarks.md#the-storage-layer)).
- After 08007 the lost entry could still land behind a reader's back. The coordinator's next read therefore takes that
  number with an empty entry first.
- Entries are never deleted: a paused writer could win a deleted number. They also hold the old values, so any earlier
  version can be rebuilt, and a job's snapshot is one number.

## Whether to prune the log

Superseded: [a head](store-identity.md#the-head) has since made it safe to prune the log.

One process made a million commits to a catalog of 50 keys, in a directory in memory, so that the disk hid nothing.

| commits so far | a commit | opening the catalog (median of 9) | finding the version at a time |
|---|---|---|---|
| 10,099 | 0.047 ms | 2.3 ms | 0.05 ms |
| 100,099 | 0.037 ms | 2.2 ms | 0.07 ms |
| 1,000,099 | 0.033 ms | 1.5 ms | 0.06 ms |

The directory then took 3.9 GB. A real coordinator with one job wrote 22 entries in 58 s, of 0.6 to 1.2 kB. So the cost
is space alone, and small beside the tables. The keeper's ledgers are pruned, and a winner there lists the folder to see
that its number is the newest. For the catalog that would be one more request in every commit, and a writer that paused
between its put and that check could no longer tell a real win from a deleted number. The log stays whole.

## What went wrong

- The trial had shown MinIO closing the connection after a 412, and we left that to the SDK's retries. One local MinIO
  passed. On four nodes, the start-up race filled the pool with dead connections and the next GET failed all six
  attempts. Conditional PUTs now send `Connection: close`.
- The table tests all ran on the in-memory store at first. A directory store's root URI lacked its final slash, which
  broke every CREATE TABLE there; the first test on a real directory found it. The contract suite now covers URIs.
