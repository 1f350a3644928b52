# A backup deletes only on proof

## The problem

A backup copied whatever the store listed, and deleted the rest of its own files. So each run made the backup as broken as the store. Z1200 and Z1264 had each closed one path.
A tester then found three more: [a damaged file](bugs/fixed/Z2550-backup-copies-damage-over-a-sound-file.md), [a lost successor](bugs/fixed/Z2560-backup-drops-answers-whose-run-is-lost.md) and
[an overwritten version](bugs/fixed/Z2552-interrupted-backup-spoils-the-last.md).

## The design

- **What should exist** comes from the catalog and the manifests of answers. A file that they name is asked for even if no listing shows it.
- **Each kind of file has its check,** in a switch with no default. It runs on the store's file before a copy, and on the backup's copy before that is kept.
- **Before the inventory is written,** each sound file that it would drop needs a reason: the catalog no longer knows it, it has expired, or the new backup has its successors. Otherwise the run fails.
- **Jobs' versions are named by their content,** and the audit's last files lie in the inventory. So neither overwrites what the last backup needs.

No file of answers names its inputs, so `Succession` looks for every unexpired answer of such a file in the new backup's sound files. Both sides are sorted alike, so that is one merge join for each model.
It tries the runs that are new first. If a later commit has retired answers that the saved version needs, the run [begins again](bugs/fixed/Z6570-backup-lacks-answers-erased-meanwhile.md).

| option | why it lost |
|---|---|
| Keep the doubtful files, and succeed | No inventory lists them, so no restore brings them back, and the next run deletes them to make room |
| List them in the new inventory too | It hides the store's loss from its operator for good |
| Fail on any damage | A file that cannot be put back would stop the backups of every table |
| Trust the manifest's list of merged keys alone | It holds 1,024, a restore empties it, and joining a series does not enter it |
| Go by names and manifests, and else by a sample of eight answers | It was used up to 0.6.0, and needed a new rule for each way of losing a file: [Z3445](bugs/fixed/Z3445-backup-takes-new-answers-for-lost-ones.md), then [Z6558](bugs/fixed/Z6558-copied-back-answers-are-deleted.md) |
| Have each run name its inputs | It changes the format of answers, and says nothing of the stored ones |

## What the generated test found

`BackupFaultsTest` flips, cuts and removes each file of a real store, before and after a compaction, and kills a backup at each write, losing that key. Five of its six cases failed before the change.
It also found [Z3100](bugs/fixed/Z3100-missing-vector-space-goes-unnoticed.md).

## Cost and limits

Each run parses the files of answers that it keeps or copies, so it reads them twice. It reads the files that it drops, and the new runs, once more. Neither was timed.

- The loss of a file that no manifest and no backup ever had cannot be seen.
- A damaged copy is overwritten once the store's file is mended. If that run is killed, the last backup, which already failed `verify`, cannot be restored until a run finishes.
