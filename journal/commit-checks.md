# A commit checks what it relied on

## The problem
At 26a98fa each step said which concurrent changes it tolerated, and ran again on each newer catalog. `TRUNCATE`, `DROP`,
`RENAME` and column changes tolerated new rows, and so erased them. Upserts made duplicate keys. Every lost race redid
every step under the commit lock.

## What was built
A transaction keeps one net change for each table, with what it relied on: nothing, the shape, or all rows, and apart from
those, the absence of keys. A race is a three-way merge of manifest lists, which repeats the smaller side on the larger. A
merge of over 500 manifest entries leaves the lock first. Outside `BEGIN`, a conflict runs the statements again.

One run each on a busy machine, with a directory store and ten inserts a second from a second coordinator:

| | 26a98fa | now |
|---|---|---|
| commit of 100 `INSERT ... SELECT` | 40001 after 60 s | 0.12 s |
| longest wait of an insert into another table meanwhile | 60 s | 0.05 s |
| commit of an `UPDATE` of 1,500 files | 1.7 s | 0.06 s |
| 120 `UPDATE`s of one file from 8 sessions | 99 failed, 1.5 s | none failed, 10.6 s |

## Wrong guesses
- Checking each step alone is not enough. In `READ COMMITTED`, `ADD w; UPDATE SET w = v; DROP v` takes in a row between
  statements, and the `DROP` has then "seen" it. So a table remembers that it was overtaken since its first use, even a read.
- At first any added row conflicted with an upsert, which would starve a `MERGE` beside a stream of inserts. File bounds in the
  compared columns now rule most out. Reading the keys would be exact, but costs a scan at the commit; it was not built.
- The rerun first covered Execute and Sync only. A test of JDBC's scripts met the conflict in the second statement's Parse.

## The random test
At first two sessions took turns at random for 350 steps. Of four planted faults that caught two, and missed a lost update and a duplicate
key; a workload with more meetings on the same rows caught those and missed the other two. Tuning the odds could not win, since each check needs one
pair of transactions to meet at one point. Uncommitted steps are invisible, so an interleaving comes down to one transaction committing between two
statements of another. There are about 230 such meetings of 15 kinds of transaction, and the test now holds them all, in an order that the seed picks.

Of 19 planted faults, one for each check, the first version of that caught 16. The test's author planted them.

| missed | why | now |
|---|---|---|
| `DROP COLUMN` relies only on the shape | The rename that followed it in the script conflicted anyway | Caught by a script that drains a column |
| The table's id is not compared | After earlier column changes, a copy had other column ids, and conflicted for that | Caught by copying twice |
| A new table's name is not checked again | The engine checks the same name among its relations | Still passes: the check is a second one |
