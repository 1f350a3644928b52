# Backup and restore

Copying a live store with a general tool left 7 of 8 written tables without their metadata, and a copy that did start
used the original's files. So a drill passed where the real recovery would fail.

A backup reads one catalog version and copies what it names. It needs no pin, since replaced files stay for a day anyway,
and so adds nothing to the store's log. An inventory with a checksum for every file is written last, with a put-if-absent,
and is what makes the files a backup. It also covers format 1 files, which have no checksums of their own.

Answers are not named by the catalog, and workers merge small files of them all the time. A merge writes the whole before
it deletes the parts, so the backup lists again until a pass loses no file.

| how a restore moves a table | why not |
|---|---|
| Keep the old paths, and map them when reading | Other engines could not read the tables |
| Rewrite the paths inside each manifest | Iceberg has tools for it, but they keep a history that we do not have, and each file needs a new checksum anyway |
| **Append the copied data files to an empty table with the same schema** | chosen: 20 lines over Iceberg's ordinary API |

The restored log goes on from the backup's version number instead of 1, because file names and jobs' pins hold versions.

One wrong answer was found on paper. Reading the past stopped at the collection horizon and took whatever was older for
"committed over a day ago". In a restored store that showed the restored rows for any earlier time. It now compares the
time with that of the horizon's own entry.

A store, a copy of a store and a backup are read through one class, so `verify` and `restore` take all three.
