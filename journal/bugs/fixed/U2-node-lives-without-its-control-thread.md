# U2. After a full heap, the coordinator can stay up without its control thread
Status: fixed
Found by: an independent tester (a model), on large files
Test: `TransportTest`, `PeriodicTest`

Netty ends an event loop for good when it meets an `OutOfMemoryError` outside a task, and nothing noticed. The process went on serving SQL with no
control plane. Its attempt to halt did not succeed either.

A network thread that stops outside a shutdown now ends in an error on which the node exits, and the halt is repeated if it too runs out of memory.
Repeated tasks catch every failure and go on, since an executor silently drops one that throws. They do not halt the node, or one schedule's stack
overflow could stop every coordinator.

The tests stop a thread and fail a timer on purpose. The first failure depends on where a full heap strikes, and was not reproduced; that the halt
lacked memory is a guess from a small experiment.
