# Z1480. Hundreds of users who wait for memory slow the coordinator, and are admitted by chance
Status: fixed
Found by: a developer (a model), with `lanternfish bench coordinator --analysts 1000`
Test: `AdmissionRetriesTest.aThousandWaitingUsersTryAtMostTwoHundredTimesASecond`

Each user has a line of their own, whose first statement built its tasks and was refused every 64 ms. With hundreds of users those tries took a fifth of the coordinator's time.
Memory that came free went to whoever tried next, so some statements waited 94 s where the median was 6 s.

Now the eight oldest try often, and the rest share about 60 tries a second. [The measurements](../../coordinator-cost.md#a-crowd-that-waits-for-memory) compare both.
