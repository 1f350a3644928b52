# Column grants and SET ROLE

A table could be granted only whole, so hiding a column took a view, whose reader loses prices in `EXPLAIN`, error messages and the vector index.
[The ways to a table's data](ways-to-a-tables-data.md) has the design. This page has what was decided while building it. No speed was measured.

## Where the grants are kept
They are part of `Access`, by column and role, and are left out of the stored entry when there are none. So dropped tables' last grants, `REASSIGN OWNED`, `DROP ROLE` and backups needed almost no code.
A table's column goes by its first id, as its model rule does. Names would have needed a rewrite at each rename, and would be wrong for a job whose snapshot has the old names.

## When a column is checked
| option | outcome |
|---|---|
| At the end of binding, from the columns that were read, as first designed | Not built. The binder has many entry points, and each would have to remember. It also evaluates constants as it goes |
| **When the column is first read** | Every name, `*`, whole row and `USING` passes `Findings.read`, in views and functions too |

The need is `OnRelation` with a column, and not a new kind. The audit, stale views and unfilled views match on that record, and would have missed another without any error.
`OnRelation` without a column still means the whole table, so code that knows nothing of columns refuses their readers.
A relation that has no column grants is checked as before, with one need. One that has any is checked by column for everyone, which lets `users_may_share = off` compare a writer's columns with each reader's.

## Three ways in which a hidden column could show
- **Partitions.** On 40,000 rows, `EXPLAIN SELECT id FROM t WHERE id = 7` estimated 40,000 rows with one partition and 4,000 with ten. So it gave the size of row 7's partition, by a column that the reader was not granted.
  A barrier would hide the counts, but rows would still come grouped by partition. Such a read is refused with 0A000, which PostgreSQL does not do.
- **A view's model calls.** A view may call a model on columns that it also shows. For a reader of some columns, only those count as shown. Otherwise the tokens would give a hidden text's length.
- **`UPDATE t SET shown = secret`** passes data to another reader within one table. With `users_may_share = off` it is refused. So is a write that only tests `secret`, as for a read of another table.

What remains is size: large hidden values make files and row groups end sooner, which shows in time and in the rows that a scan skips.

## SET ROLE
`Caller.user()` became `loginName()` and `role()`, so that the compiler listed each use. A need is kept with the role that it was checked for (`RoleNeed`), since a cursor or a commit can outlast the role.
Each statement also needs the login's membership (`ActsAs`). Revocation then stops statements, fetches and commits with no new code.

The role is a setting, which gives it `LOCAL`, rollback and reruns. It differs from PostgreSQL in two ways:

- Only an administrator may act as an administrator's role. Membership in one never gave its powers, so an upgrade would have promoted its members unasked, and a token's group could have done the same.
- `set_config`, start-up options and `ALTER USER ... SET` cannot choose it (0A000). The first would change the role in the middle of a statement.

An independent tester (a model) found a way round `users_may_share = off`. Under a role, `CREATE TABLE AS` copied the rows that a policy chose by `session_user` into a table of the role, where every member could read them.
Such a copy now needs all rows of its sources. That also refuses policies that treat all members alike, which was preferred to proving that a condition does not depend on the login.

## Tests
`PrivilegeOracleTest` runs seeded grants, changes of columns and roles, and statements on both PostgreSQL and Lanternfish, 250 steps a seed. Its only difference was `REFERENCES`, which Lanternfish lacks.
`HiddenColumnsTest` compares rows, errors, notices, plans, tokens and the count of requests across three tables that differ only in hidden columns. It found the leak through partitions. `SetRoleTest` covers what follows the login.
