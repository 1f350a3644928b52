# Refreshing a view by rows and by groups

**Problem.** A refresh kept the [pieces](second-night.md) whose splits were unchanged. A split names its file's delete file, so one edit redid all pieces of a 128 MB file, and a merge redid everything.
Editing 100 tickets rewrote a whole view of 774 MB. A view with a `GROUP BY` was always computed in full.

## Finding what changed

| Option | Judgement |
|---|---|
| Compare the table with its version at the last refresh | That version's files go after a day, or at once with `VACUUM ... RETAIN`. Pinning them would keep erased rows for as long as a view is not refreshed |
| A log of changes, written by each commit | Every writer pays for it, and it needs its own collection and backup |
| A bitmap of the identities that the view has seen | Exact, but the coordinator would read and hold it |
| **A count of the rows of each first file** | Built. [A row's identity](row-identity.md) names the file to which it was first written. All rows of that file arrive in one commit, and can then only go, so an equal count means the same rows |

The census is kept by data file, so only new and newly marked files are counted again. It counts only rows that pass the view's simple conditions, which lets it skip the files that the view's scan skips.
Counting all rows of the files that are not skipped would be wrong: a merge can bring in an irrelevant row just as a relevant one is deleted.

## Finding the view's stale rows

Each row has two hidden columns, kept like its identity. Using the identity itself would have saved them, but a join gives several rows for one source row, and samples and lists need identities to differ.

Without groups, they hold the source row's identity. Stale rows are marked, or their files rewritten, by the rule that `UPDATE` uses.

With groups, the key of a deleted row can no longer be read. A hash of the members' identities would tell a changed group, but only with high probability. The group's size is exact, since an edited row is a new row:
a group with no new row and the same size has the same rows. The price is that the view must show its keys, and that any deletion has all groups counted.

## What the tests found

`RefreshByRowsTest` compares six views with their queries over random histories (`-Dseed`, `-Drounds`).

- A group that `HAVING` had dropped has no stored size, and a comparison with NULL left it out when a deletion let it in.
- A plan for three groups swapped a join's sides. Lists break their ties by the left side first, so the next full refresh paid for one group again. Grouped views with both calls and joins are therefore still refreshed in full.

A refresh of only failed rows would have broken `max_model_failure_rate`, so the rows that are kept count towards it, as carried pieces did.

## A wrong guess

The first build always found stale rows by comparing the view with what was left of each first file that had lost rows, packed 64 to a word. The planner cannot know how few words there are, so it shuffled the view, through staged files.
After 1,000 edits of 40 million rows that took 22 s, where creating the view took 70 s. Now a scan can give just the rows that are marked as deleted, and the view is joined to those. The comparison remains for files that were rewritten before the refresh, and stages nothing.
[Benchmarks](earlier-benchmarks.md#the-nightly-pipeline) has the present figures.
