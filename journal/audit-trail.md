# A trace before the first row, and a state that tells of the commit

## The problems
A coordinator saved its records every 10 s, so rows could be read with no trace if it was then killed (Z406). And a record was final when its statement ended, so a write that was rolled back stayed `finished` (Z840).

## A trace of each read
When a statement starts a plan that reads a table, it stores a *stand-in*: the record to save if its coordinator is lost. Its first page, its end and its error all wait for that, since an error can quote a row.
The real record follows the usual way. Only the chosen design was built.

| option | why it lost |
|---|---|
| A catalog commit for each read | Every read would compete with every write for the log's next entry |
| The one kept file that paid statements had | Each write repeated all of the last 10 s, some 300 kB at 50 queries a second by arithmetic, and past 1 MB it forced a commit |
| A new file for each shared write | A versioned bucket lists every deleted name, and recovery would read hundreds of files |
| **A few files with reused names, of about 32 records each, and four writes at a time** | Chosen. Writes averaged 9 kB. [Z2601](bugs/fixed/Z2601-late-put-erases-audit-records.md) later replaced it with a new file for each write |
| Start the write before the statement is bound | It would hide behind the read of the catalog, but the record would name no relations, which is what auditors search by |

A file can hold a stand-in long after the real record is saved. So each save lists the statements that are still open, and any other stand-in from before that save is known to be stale.

The bug's page had feared that a frozen coordinator's write would be recorded as lost, and then commit. A stand-in therefore has an id of its own. Saving it does not block the real record, which leaves out the cost that the stand-in showed.
Stand-ins are saved only for a coordinator that has left the cluster, or one slow answer would mark all its statements as lost.

**Cost.** [The manual](../docs/operate/audit.md#keeping-and-losing-records) has the figures: one write's latency, about 33 ms, for a query that has no work to overlap. Sharing saves less than was guessed: 500 queries at 50 a second made 462 to 482 writes.
It bounds the writes under heavier load.

**Checked** on real processes: 30 sessions read 2,552 rows, one a query, until their coordinator was killed. Each had exactly one record. Of 2,563 records in all, 167 were stand-ins.

**While the store takes no writes.** Reading on would let whoever fills the store read unrecorded, once the queue overflows. Refusing everyone would bring back S8, which shut out those who can mend it. So users are refused,
and administrators, who can turn the records off anyway, go on with a warning. Logins go on too.

## Whether a write committed
| option | why it lost |
|---|---|
| A new column beside `state` | `WHERE state = 'finished'` would still count undone writes |
| A record of each transaction's end, joined in the views | It is exact for any length, but needs new stored columns, ranges for savepoints, and a join in every read of the audit |
| **New states, and a write's record waits in its session** | Chosen |

The waiting records must fit in memory and in one commit, so a transaction holds 1 MB of them, and earlier writes are saved as `in_doubt`. If users need the outcome of each of 50,000 inserts, build the join.

The reverse fault turned up on the way: a write whose client left during the commit was shown as `cancelled`. A committed write is now `finished`, whatever follows.
