# G1. One broken replica behind a TCP balancer stops a job for ever, and fails every query
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `ReplicasTest.aConnectionThatKeepsFailingIsReplaced`

Behind a TCP balancer, a worker whose connection reached a broken replica kept it for ever: no reply ever retired a connection, and probes kept it from going idle. Its shards then backed up the whole job.

A connection is now retired once it has had only errors, at least four and for a second, and its address is avoided for 30 s. A count alone would replace busy HTTP/2 connections all the time, since failures
come back before answers. Probes get no new connections of their own: they would then be answered while rows fail on the old one, and convict those rows.

It costs a new connection for every four probes in an outage.
