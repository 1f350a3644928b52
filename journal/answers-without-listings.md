# Stored answers without listings

## The problem

A relay before MinIO counted what 24 workers asked of it (27c4eb4b, one run on a busy machine). After 12 owners became 24, stored answers made 62,640 requests in under six minutes, 14,345 of them listings, and one query waited 120 s. Three things met:

- Every merge wrote a run for each owner, and every owner then listed the folder until two listings agreed. While 24 workers write, they seldom do.
- A merge deleted its inputs at once, so a load that met one began again, with more listings.
- Each owner uploaded a segment a second for each model, however few answers it had.

The manifest named a segment only once its series was finished, so a lost one went unnoticed for ten minutes ([Z5200](bugs/Z5200-unrecorded-answers-are-not-missed.md)).

## The design

[The manual](../docs/internals/answer-store.md#the-manifest) has the protocol. The first plan differed from it in these ways.

| first plan | what was built | why |
|---|---|---|
| Each buyer uploads a segment a second, and joins its parts | The manifest's writer uploads one for all | 80 owners would keep 800 parts in the manifest, and make 80 uploads a second. The joining is deleted. Buyers send on the full second, so that one round has them all and an answer still reaches the store in about a second |
| A pooled segment is sorted by shard | Each buyer's shards lie together | An owner's shards are scattered, so each of 24 restarted owners would have read the whole file. A merge now sorts a segment on the heap, and keeps it in a scratch file |
| A merge writes 16 runs | One, or four if it is over 2 GB | Each of 80 owners would open 9 of the 16, every 16 s. Large runs still divide, so that an owner opens few directories of others' shards |
| Owners install new runs every 5 s, and forget the segments | They note the runs, and leave them unopened | A hit on the owner's own disk would have read the run's page to see whether that is newer, 16 s after it was bought |
| A claim's release names a version | It does not | A load always reads the manifest afresh, and a claim ends only after its answers are named |
| Versions get a folder of their own | They stay where they were | Their leading zero already lets a listing leave out the runs. Erasure, backups and old versions needed no change |
| An addition is checked with a HEAD once removals are forgotten | It carries the count of removals from before its file was made | A busy manifest always has forgotten some, so each upload would have cost a HEAD |

## What the simulation found

`ManifestSimulationTest` found two mistakes in the first code. Both named a deleted file, which fails look-ups.

- A version forgot old removals before it took up a repeated change, which then added a removed file again.
- A sweep that stalled added a file that was removed before its listing, and deleted and forgotten during the stall.
