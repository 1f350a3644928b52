# Iceberg folders and catalogs

**Problem.** `read_iceberg` of a folder guessed the current version from file names. [K6](bugs/fixed/K6-failed-iceberg-commit-is-read.md) proved that a failed and a
successful commit leave equal folders. Each patch of the guess for shared folders (Z408, Z474) was followed by another case (Z584).

## Folders

| option | result |
|---|---|
| Sample more files, or read them all | Finds a second table, at a read for each commit. Cannot find a failed commit |
| Refuse only a folder that looks ambiguous | The same as refusing all that have a catalog, by K6 |
| **Refuse all but folders of `vN` files, where creating the file is the commit** | Chosen. The sampling is deleted |

A `vN` folder is refused too if its highest file was not the last written, or if it has any file that a catalog named.

`version => 'newest'` keeps a way for users whose catalog we cannot ask. "Highest" is wrong after a table is made again, and "last written" is wrong
in a copied folder. So those two files are read, and the time inside them decides. Listings of an external table's columns always use the newest version,
so that one refused folder does not break `system.column_rules` for everyone.

## Catalogs

Refusing folders takes away a statement that was usually right, so reading through a REST catalog came with it. These options were weighed by reading
the code. Only the chosen ones were built, and nothing was timed.

| question | chosen | rejected |
|---|---|---|
| A name of three parts | `lake.support.tickets` is table `tickets` in schema `lake.support`. Grants, views, the audit and listings then work unchanged | A third field in every name: each check that forgot it would take `lake.public.t` for our `public.t`, as would clients that ignore `table_catalog` |
| Where grants live | In an ordinary relation entry, stored at the first grant or rule. Until then the entry is computed from the name | Importing every table, which goes stale; a second system of grants |
| What a job keeps | The catalog's reply, cut down to one snapshot | The metadata file's name. Engines delete old metadata files long before their snapshots expire, and the test server never writes one |
| Keeping out of our own files | A scanner of its own, which checks each path as it opens it, on each node, after following links | Checking the splits on the coordinator, which misses manifests, and links that differ between nodes |
| Expired tokens | Log in again when a request is refused | Iceberg's background refresh, which cannot know of a token that was revoked early |
| Keys that the catalog hands out | Each node asks for its own | Sending them with the plan, which a job stores, and outlives |
| A column's permitted models | Kept under both its field id and its name | The id alone: a table that is made again keeps its grants, and would silently lose its rules |
| Listings | Fetched in the background. A reader waits up to 1 s, and not at all after a fetch that was slower | Asking for each table in turn, which would let one catalog hold up every `\d` |

Two traps were found by reading. Iceberg's client replaces any property of the form `env:NAME` with that variable, so `warehouse = 'env:...'` would have
sent the cluster's secret to the catalog; it is refused. And the scheduler takes a silent bucket for trouble with our own store, and avoids the node for
all statements, so a catalog's scanner reports it as the statement's failure.

One guess was wrong: the first listing skipped a namespace whose tables could not be listed, and so missed the namespaces below it.

**For what comes next.** A new type is a record of `CatalogConfig`, an `OutsideCatalog` and a kind of `ScanSource`; names, grants, snapshots and listings need no change.
Every refused write ends in `RelationEntry.readOnly`. Granting more than `SELECT` is refused too, so that no grant comes alive unnoticed later. [Writing](commits-outside-the-store.md) has since been added.

**Not tried:** any catalog but Iceberg's own test server, TLS, and keys that really expire.

## What the manual admitted

| item | judgement |
|---|---|
| `VACUUM` leaves stored answers, which can restate erased text | Stays. Answers are kept by the hash of their input and belong to no table, so `VACUUM` could only clear them all, and every user would pay again. The erasure recipe ends with `CLEAR MODEL CACHE`, and the page on `VACUUM` now links to it |
| An unreachable node keeps its cached copy | Was silent: `VACUUM` reported success, and only the log knew. It now warns. Nothing can erase a disk that cannot be reached. A node that has already been dropped from the cluster is not asked, and so not warned of; its copy goes within a day, or when it starts again |
| MinIO without `MINIO_FS_OSYNC=on` can lose a commit | Stays. S3's protocol cannot ask for or observe a sync, and the store is trusted as far as its own fault tolerance goes |

## Four leads from the services' documents

Three were reproduced against scripted replies or our own server, and fixed: Z801, Z802 and Z803. The fourth was a comment that implied support for
Amazon's directory buckets, which are said to refuse `Content-MD5` and most prefixes. None was at hand, so the comment is gone and the manual says that they are not supported.
