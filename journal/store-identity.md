# A store that knows itself, and a log that can be pruned

Tried as an operator would, format 1 lost writes in five ways without an error. A mistyped `--store` made a second
cluster. A copy wrote into the original's tables. A removed log entry was taken for the end of the log, and the next
commit filled it and vanished. A MinIO node that restarted answered 404 for entries that it had, so reads missed
acknowledged writes. A comment of 20,000,001 characters was written but could not be read, so no node started. The log
could never be pruned either, since a paused writer could win a deleted number.

Three of those are one fault: a missing key was taken as a fact.

## The head

It now has [two copies](two-heads.md).

| option | why not |
|---|---|
| List the log to find its end | A listing has the same false gaps, and grows with a versioned bucket's delete markers |
| Check that the previous entry still exists | A late PUT can make it again |
| A marker file for the floor | Holds only where a 404 is true |
| **One object with the newest version and the floor, changed by `If-Match`** | chosen: it costs a PUT and two GETs a commit, and a GET a read |

The first three were rejected on paper or in a model, and not built. Entries count only after the head, read later, shows
that they were not pruned, and has been raised over them.

A read could skip its probe for the next entry, and trust the head alone. That would leave an entry whose writer died
before raising the head invisible until the next commit, and then visible: a write reported as unknown would be absent and
later present. So reads probe, and help to raise the head.

A directory has no `If-Match`. A file lock would do, but a frozen coordinator would hold it and stop all commits. The head
is instead a folder with one empty file whose *name* is the value: renaming it fails if another has renamed it first.

The first version overlooked versioned buckets, where MinIO keeps all versions of a key in one metadata file. The head
would have slowed with every commit, which is the fault that the keeper's ledgers had. The winner of a swap now deletes the
version that it replaced.

## Bounds

Limiting one value was not enough, since each node holds the whole catalog and any user may comment on their own tables.
One total limit would let that user stop everybody's commits. So there are two: large changes stop at 48 MB, small ones at
96 MB, and a change that frees space always passes.

## The migration

It is a pure function of a snapshot, not a script that runs once. An unfinished job reads the catalog *as it was at
SUBMIT*, which stays in format 1 after the upgrade, so the same steps are applied to that version when it is read.

The test's old store lives in a bucket. Iceberg's paths are absolute, and `s3://lanternfish/old` is the only kind that is
the same on every machine. The old answers' keys hold the gateway's URL, so the test's gateway has a fixed port.

## Credentials

The SDK's default chain ends by asking the instance metadata address, so a node that merely lacked a key would contact
it. Each provider is chosen by its own variable instead, and the instance's role only when asked for.
