# Z7000. A worker that froze in `OPTIMIZE` or `UPDATE` writes erased rows back after `VACUUM`
Status: open
Found by: an independent tester (a model), trying to break the fix of Z6351
Test: none yet

A worker froze as it uploaded a statement's file, and the statement committed without it. A row was deleted and vacuumed. The worker woke and repeated the upload. No query shows that file, and another `VACUUM` removes it.

**Cause.** The check of [Z6351](fixed/Z6351-late-merge-writes-erased-rows.md) covers only background merges. A statement's writer does not ask whether its statement still runs.

No fix was tried. A writer must delete only files that no commit and no job's piece can name, so it needs an answer from its coordinator after the upload, and not just the end of its own task.
