# O9. Without its `env` file, `cluster up` forgets its store and starts an empty one
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `ClusterCommandTest.theStoreIsRememberedWithoutTheEnvFile`

With `env` moved away, `cluster up` took the default options, made a new store and overwrote the old one's name. The file's existence was
the only sign that the cluster had ever run.

Options are now always kept, unless `cluster.json` says that the first start failed. So a first start that is killed keeps its options too.
It costs nothing.
