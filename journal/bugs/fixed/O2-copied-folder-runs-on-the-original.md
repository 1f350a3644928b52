# O2. A copy of a cluster's folder runs on the original's store
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `ClusterCommandTest.aCopyOfTheFolderDoesNotStartOnTheOriginalsStore`

After `cp -a D D2`, `cluster up --dir D2` started without a word, and a `DROP TABLE` there dropped the table of D. `cluster.json` names the
store by its absolute path, and has the secret too.

`cluster.json` now records its own folder. `cluster up` refuses if that is another folder which still has a cluster with the same secret, or
if the store was moved along with the folder. A file of an earlier release has no such record, so the folder above the store stands in for
it. A folder that was only moved, and whose store is elsewhere, still starts.

One case cannot be told: the copy of an earlier release's folder whose store lies outside it. It starts on the store that its `--store`
named.
