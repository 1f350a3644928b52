# When a stored answer may be deleted

**Problem.** Each answer got its expiry when it was bought. A raised `cache_ttl` therefore [kept nothing longer](bugs/fixed/Z2460-raised-ttl-loses-answers.md), and under a lowered one a replacement [died before what it replaced](bugs/fixed/Z2459-short-ttl-brings-answers-back.md).

**Decision.** `AnswerLifetime`, in the model's catalog entry, gives an expiry that rises with an answer's date. It is the latest of three times: the one written with the answer, the one by the present setting, and the one by the longest earlier setting while any of its answers may live.
Workers ask the leader for it before each merge or deletion, and drop nothing if they get no reply. A merge writes the new expiry into its run, so that run is not rewritten again and again.

Files are deleted in no order, so a dead answer can outlast its dead replacement by a day or two. Raising the setting just then would revive it. So each change also records the date before which no answer is used again.
`ExpiryTest` checks both properties over 2,000 generated histories.

**A setting that stays low** overrides the other two times ([Z2712](bugs/fixed/Z2712-expiry-waits-for-use.md)). It settles after three days, and deletion begins a day later, so that a raise which races with a sweep knows what may be gone. This cut is never written into a file: a backup proves succession by the times in names, and those must not fall.
The leader leaves out of it whatever the oldest unfinished job may read.

**Options that were dropped,** none of them built:

| option | fault |
|---|---|
| The present `cache_ttl` alone | An hour at a low setting deletes a month's answers |
| A replacement takes the expiry of what it replaces | Its buyer does not always see that. It is kept as a second guard, for statements that still run under an old setting |
| A file beside the answers | It would be written apart from the commit of `ALTER MODEL` |

**Cost.** One request to the leader for each merge. A load no longer skips expired files.
A file that outlives the time in its name is not missed if it vanishes, until a merge gives it a new name.
