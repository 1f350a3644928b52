# Whose files

**Problem.** Whoever writes a lake's table chooses the paths in it, and nodes open them with their own keys. So a grant on one table could give the files of another.
Three rules tried to infer a file's owner, and this page supersedes them.

| rule | why it failed |
|---|---|
| Any file in the table's warehouse ([Z2516](bugs/fixed/Z2516-table-names-any-file.md)) | The neighbours are there too |
| Not where another table's metadata lies ([Z3198](bugs/fixed/Z3198-table-names-a-neighbours-file.md)) | An imported file has no metadata beside it, and a table that is created in another's folder has its own there |
| Only the table's own folder | Its writer chooses that |
| **Only folders that an administrator gave to the table's name** | Chosen. Nothing in a table's metadata counts, and the search for owners is deleted, with its listings |

## What a template must guarantee

It must give no file to two names. Each of these would have broken that:

- **Nested namespaces.** Table `a.b.data` lies inside the `data` of table `a.b`. So the last `data` or `metadata` in a path decides whose it is.
- **Names that are paths.** A name with a slash, or of dots alone, gets nothing from a template.
- **`{namespace}_{table}`,** which is the same for `a_b.c` and `a.b_c`. A slash must stand between the two.
- **One template inside another's root,** where a namespace can lead from the first into the second. The pair is refused.
- **Links.** Only the template's root is resolved. A table's folder that is a link to another's gives nothing.

A table's own folders are kept in the catalog's entry. Nodes then read one entry for all rules, and a folder can be given before its table exists. They are not in plans or jobs, so a change reaches those too.

**Not built:** a placeholder for the random suffix that some engines add to a table's folder. Such a table needs its own `locations`, or a catalog that hands out keys.

## The caches

The check ran when a file was opened, and a cached file is not opened ([Z5321](bugs/fixed/Z5321-lakes-tables-share-their-caches.md)). Checking before each use of a cache would have served for folders, but keys that a catalog hands out can be checked only by using them.
A scanner for each table would have multiplied the caches' memory. So each entry's key now includes the table that read it. Two tables that share a file each read it once.

## The oracle

`foreign-files.py` makes 40 pairs of an owner and a neighbour, by a seed. The owner lies beside the neighbour, below it or far away, and may have imported a file. The neighbour names the owner's file as data or as equality deletes, by one of five spellings, or takes its manifest, its manifest list, its folder or its data path.
The owner reads first, and must get its rows. The neighbour must fail, and its error must name the first foreign file, and nothing that only that file holds.

The upgrade was tried by hand, on a store of 0.5.0 with a view, a materialized view and three unfinished jobs, which read, added to and created a lake's table. Each failed with 42501, and went on with the right counts of rows once the template was set.

**Cost.** A catalog without keys reads nothing until its template is set, and a renamed table needs its old folder. No time was measured.
