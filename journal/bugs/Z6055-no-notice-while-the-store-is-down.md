# Z6055. No notice is sent while the store is down
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

No `late` or `stuck` notice is sent once the store has been down for a minute. Use the alerts for that.

**Cause.** Only a leader sends notices, and without the store there is none.

No fix has been tried.
