# Z3600. Several owners collide at a gateway's real limit of a few requests a second
Status: open
Found by: a developer (a model), on measuring the fix of Z3103
Test: `NoiseOrLimitTest.severalOwnersKeepToALimitOfOneRequestASecond`

With a quota of 2,000, four owners and a real limit of 1 a second, the simulated gateway refuses about 60% of requests, and half of the limit is used. At a limit of 10 it refuses 11%. It was 69% and 9% before Z3103's fix.

Each owner paces its share alone, so their requests fall into the same second at any rate. Choosing the number of owners by the backed-off rate would cure it, but would move shards at each short outage. That was not tried.
