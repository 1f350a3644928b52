# Daily spending limits

A user's limit must hold over statements that run side by side, on different coordinators. A statement's own budget is
fixed when it starts, so the obvious way, giving each the remainder of the day, lets n statements spend it n times.

| option | why not, or what it costs |
|---|---|
| Cancel a user's statements once their total has passed the limit | Written first. It acts after the money is spent, and dropped before it was ever run |
| Share the remainder among one coordinator's statements, and hear of the others' every 5 s (73f6ec6) | Exact on one coordinator. With two, each could spend the whole remainder; at 15,000 requests/s, 5 s is 75,000 calls |
| Let one statement of a limited user run at a time | Not built: an overnight job or an idle cursor would lock its user out |
| Reserve in the catalog (chosen) | Two catalog commits for each model statement of a limited user, and one for each top-up |

A coordinator reserves half of what is left, or its statements' estimated cost if that is more, and tops up when it runs
low. The estimate matters because a statement that runs out of room fails and does not wait: with half alone, a fast
statement that needs 70% of the limit could outrun the top-up. The price is that a statement elsewhere can be refused
while another coordinator holds money that it will not spend.

`SessionsTest` runs three statements of one user on two coordinators, and checks the gateway's bill against the limit.

It once found 8% too much. The room on a coordinator was stated net of ended statements, and was restated a moment after one
ended. In that moment the others could be granted what it had spent. The room is now a ceiling on all that the user has
spent there, which a statement's end does not change. The race did not recur in 120 tries. With the moment stretched to
300 ms, 8 of 45 users passed their limit, by up to 35%, and none did after the change.

Each coordinator writes totals under its own process id, and never increments. A commit whose outcome is unknown can then
be repeated without counting twice.

## Roles, midnight and false refusals

A statement's budget was the user's remainder at its start. So midnight renewed nothing, a role's limit bound nobody, and a statement that outran a top-up failed with money left: one that
needed 1.5 of 2 failed at 1.0.

The ledger now asks the daily limits at every grant, for the user and each of their roles. A statement that finds the money reserved elsewhere waits, and fails only on what is spent. That made
the estimate needless, and the room is again stated as unspent money, under the same lock as the bills.

Waiting brought its own fault. Near the end of a limit, two coordinators each held three quarters of one request's cost, and both waited for ever. A coordinator that cannot get enough for one
request now gives back what it has.
