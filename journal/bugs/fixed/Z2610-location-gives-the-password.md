# Z2610. A location around the cluster's folder gives away the administrator's password
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `WithdrawnAccessTest.aLocationGivesNoneOfTheClustersSecrets`

`read_file('data', 'cluster/env')` gave an analyst the password of `admin`. Only the store and the nodes' directories counted as the cluster's own.
`OwnFiles` adds what `cluster up` writes, the cluster's secret file, the TLS key and gateways' key files. Refusing the whole folder would have broken locations that users keep inside it.

No tester has tried to break the fix yet.
