# Iceberg folders and catalogs

**Problem.** `read_iceberg` of a folder guessed the current version from file names. [K6](bugs/K6-failed-iceberg-commit-is-read.md) proved that a failed and a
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

## What the manual admitted

| item | judgement |
|---|---|
| `VACUUM` leaves stored answers, which can restate erased text | Stays. Answers are kept by the hash of their input and belong to no table, so `VACUUM` could only clear them all, and every user would pay again. The erasure recipe ends with `CLEAR MODEL CACHE`, and the page on `VACUUM` now links to it |
| An unreachable node keeps its cached copy | Was silent: `VACUUM` reported success, and only the log knew. It now warns. Nothing can erase a disk that cannot be reached. A node that has already been dropped from the cluster is not asked, and so not warned of; its copy goes within a day, or when it starts again |
| MinIO without `MINIO_FS_OSYNC=on` can lose a commit | Stays. S3's protocol cannot ask for or observe a sync, and the store is trusted as far as its own fault tolerance goes |

## Four leads from the services' documents

Three were reproduced against scripted replies or our own server, and fixed: Z801, Z802 and Z803. The fourth was a comment that implied support for
Amazon's directory buckets, which are said to refuse `Content-MD5` and most prefixes. None was at hand, so the comment is gone and the manual says that they are not supported.
