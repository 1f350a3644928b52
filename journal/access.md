# One authoriser, one store of records

## Needs are values
Checks were scattered, and made against the transaction's snapshot, so a dropped administrator in `REPEATABLE READ` could
make a new one. Now a check is a `Need`, which names its object and can be tested on any catalog. The statement keeps its
needs for each fetch and for a sweep every second, and a write stages them as steps, so that the commit tests them in order
with its own changes.

Laying a transaction's own writes over the newest catalog looked simpler. But one `ALTER USER me PASSWORD` would carry the
old role, rights and all, so the steps are run again instead. Grants still hold names: a role cannot be dropped while one
mentions it, so only sessions and records need its id, and no migration was needed.

The needs were at first forgotten once staged. A change that rolls back its scratch table then lost them, which reading
found and the tests had not.

All ten privilege faults planted afterwards, by the tests' author, were caught at the first try.

## A vanished client
Unacknowledged progress notices stop TCP's keep-alive. `TCP_USER_TIMEOUT` is not in Java, and would also drop a client that
only pauses its reading. The server reads the kernel's socket tables instead. With the clients' packets dropped in a network
namespace, statements with notices every 1, 10 and 23 s, or none, ended after 19 to 23 s; it had been 952 s. A reader that
paused for 50 s got all its rows.

## Records in a table
System tables are built whole on the coordinator, which months of records would not fit. So records are a hidden Iceberg
table behind two views, and get scans, pruning, checksums and collection with no new code. The price is a commit every
10 s, and the loss of that much at a kill. Over 10,000 one-row queries on a busy machine, records took 2.5% of the
coordinator's CPU samples, and privilege checks 1.5%. Files of JSON lines were not tried.

To time the records, I first ran clusters with and without them side by side. Two clusters of the same build differed by 60% on
that machine. Mixing recorded and unrecorded statements in one session gave 0.9% to 1.7% for `SELECT 1`.

## Passing data on
`users_may_share = off` at first forbade only new grants. Tried as an analyst, four older grants still carried the tickets to a
stranger: her own shared table, a common one, the stranger's drop box, and her default privileges. Listing such routes would
miss the next. So two needs ask about the reader instead: a view lends its owner's privileges only if the owner may share, and a
write needs every reader of its target to be able to read its sources. Being needs, both are checked again at the commit.

## The console
Signed tokens would let any coordinator answer, but a transaction lives on one. So the token names its coordinator, and
the others pass calls on. Stop used to abort the request, and so could not know whether the write had committed. The page
now names each run and asks after it, which also makes a repeated request harmless.
