# Columns by name

## The problem

`INSERT ... SELECT *` fills columns by position, and files order theirs as they like. To keep positions steady from one load to the next, 0.4.0 and 0.5.0 remembered a *feed* for each pattern, and
[guessed](later-loads.md) which patterns were one feed: by dates in their paths, by other numbers, by shared names, and by the target's columns. Each guess was right for the last bug and wrong for the next
(Z2202, Z3187, Z3245, Z3341, [Z3501](bugs/fixed/Z3501-numbered-folder-is-misjudged.md)). Only CSV headers were compared, so a key that was renamed in JSON or Parquet [loaded as NULL](bugs/fixed/Z5240-renamed-key-loads-as-null.md).

## The rules

1. Under `only_new`, an INSERT's lone `*` fills columns by name, and any other use by position is refused. Elsewhere `*` keeps its positions, unless a name contradicts them.
2. A header, schema or object may lack a column that the statement reads, or have one that is new to the table. Both together fail, unless `optional_columns` names the missing one.
3. A table remembers names and types, and nothing about paths or order.

`FeedChoice`, `FeedNames`, `Feed`, `Rename` and `MarkReadColumns` went. A load now reads its call once, so its pruned scan says what the statement reads, and no planner rule has to.

## What the rules left open

| question | options | chosen, and why |
|---|---|---|
| How does the binder know a use by position? | Walk the syntax for stars; mark variables; mark fields | Fields. A variable is the same under `*` and under its name, and a walk would have to resolve aliases again. Alias lists, set operations, ordinals and rows each have one place that checks the mark |
| What is new in a table's first load? | Everything; nothing; what the first record lacks; what any sampled record lacks | The last. *Everything* refuses each object that omits a key. *Nothing* misses a rename within the first files. The first record alone misses one to the name that the statement reads |
| Files with no header | Refuse `*`; keep positions | Positions, which are their only names. Not beside `filename` or a folder's column, which a wider file would move |
| A known column that the table lacks | Fail `*` for ever; leave it out | It is left out if all the new files were skimmed and none has it. Otherwise one stray key would end `*` for that table |
| A file that waits for its day | Record its names with the others'; sample again | Sample again. Otherwise a renamed key would be familiar by the time that its file loads |
| One type for a name | One; one for guesses and one for Parquet | Two. With one, a table that takes `text` from CSV and `bigint` from Parquet would fail each Parquet load, or forget that the CSV column is text |

The first version looked only at the sample for a first load's common names. Its test showed that a rename beyond the sample then passed, so the skim reports each record that shows a further column.

An independent tester (a model) then found four ways past the rules. A Parquet file with no rows went unchecked, and made its names familiar. A renamed folder became a NULL column of the files, so a condition on it dropped rows instead of choosing files.
And with `optional_columns`, an error's object or a wrapper around the rows loaded as one row of NULLs. We had deleted both checks for those, in the belief that rule 2 covered them, and put them back.

## Feeds of earlier releases

Segments never change, and backups hold them, so feeds are folded whenever a record is read. That needs no step in the catalog.

Folding the names alone does not end [Z4242](bugs/fixed/Z4242-rename-before-the-upgrade.md): the old feed has both the old name and the new, so neither is new. Such names are therefore *inherited* until a load sees them again.
A statement that reads an inherited column, which none of its files has, fails until it is declared optional. That also stops a load whose column was merely dropped, which nobody can tell from a rename.

An old `jsonb` type does not bind, since it may stand for [mixed ids](bugs/fixed/Z5111-mixed-file-quotes-ids.md). A job that was left unfinished finds its files' columns again.

## A column without values

| option | fault |
|---|---|
| Bind it as an untyped NULL | A subquery makes that text again, and a value beyond the skim would be lost |
| Read its empty strings as NULL | A file with the one object `{"body": ""}` would store NULL |
| Keep it text, and let each use decide | `v` [showed `''` while `v IS NULL` was true](bugs/fixed/Z6011-empty-string-is-also-null.md) |
| **Keep it text, let a cast give NULL, and refuse a use that depends on the choice** | Such a use needs a cast or `text_columns` |

## A missing column

Rule 2 let a key that is renamed to a name that the table has seen pass for a dropped key. The two are the same bytes: `{"id": 2, "text": "b"}` is also an ordinary object that omits `body`.
We first left that to a `NOT NULL` on the target, so as not to refuse sparse feeds. The manual's own recipe then [overwrote good values with NULL](bugs/fixed/Z6003-rename-to-a-known-name-loads-null.md).
So a column that is read must now be in each record unless it is optional, whatever else the record has, and no name is *inherited* any more.

`FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails` tags each value with its key, and permutes, adds, drops and renames keys in all three formats. A model of the rules says which loads must fail.
