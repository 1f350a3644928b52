# Z6024. Little of a job may be durable
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

Each lost worker voids all of a job's open pieces. If few of its rows make a call, a takeover keeps almost none. Stored answers are reused.

**Cause.** A piece depends on every owner until it ends. With few calls, all pieces are open at once (Z6301).

No fix has been tried.
