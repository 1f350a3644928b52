# Z6600. A handed-on schedule deletes the rows that a policy kept from its author
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `JobsAcrossChangesTest.aHandedOnScheduleChangesNoRowsThatPoliciesChoseForItsAuthor`

Under the policy `author = current_user`, a scheduled `DELETE` reached 10 rows of 100. Its author left, and `REASSIGN OWNED` gave it to an administrator. The next run deleted all 100.

**Cause.** The 55000 of [Z547](Z547-heir-becomes-current-user.md) is raised by `StatementScope.principal`. The choice of a table's policies went round that, and an exempt heir binds no condition that would have reached it.

**Fix.** `BindingPlace.allowedRows` takes the user from `StatementScope.principal` for every table with row-level security, before it knows whether they are exempt. That covers the target, sources, functions, and views that were handed on too.
A third user's view applies that user's policies, whoever runs the schedule, so it passes. The error now names `ALTER JOB ... AS`, which also works for a step that others follow. The test was seen to fail first.

**Rejected.** Comparing the author's policies with the heir's: `DROP OWNED` has by then removed those that named the author, and `DROP USER` the author's groups.

**Cost.** A schedule whose author and heir are both exempt must be given again too.
