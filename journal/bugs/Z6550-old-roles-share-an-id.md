# Z6550. Roles of 0.2.0 all have one id
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `UpgradeTest.anOldRoleSharesAnswersOnlyAmongItsMembers`

`share_answers` with a role that 0.2.0 created shares with every user of that time. Create the role anew.

**Cause.** 0.2.0 stored no id, and no upgrade gives one, so each has 0.

No fix has been tried.
