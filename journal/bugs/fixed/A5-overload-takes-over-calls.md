# A5. Any user can take over the calls of another's function
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.nobodyTakesOverTheCallsOfAnothersFunction`

A better-fitting overload got another user's calls, if it was renamed into place or lay in `public` while theirs lay in their own schema. Overloads
were checked only at CREATE, on the snapshot.

Owning every function of the name is now a need of CREATE and RENAME, so it is checked at the commit too. Across schemas, a later function takes a
call from an earlier one that fits only if it has the same owner, or is the caller's or an administrator's. The report's rule, that the first schema
with any fit wins, would have silently differed from PostgreSQL for one owner's own functions.
