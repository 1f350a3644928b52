# Z6610. A policy can fail on an unknown role
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `RowPoliciesTest.aNameThatIsNoRoleHidesItsRowsHoweverTheUserIsWritten`, `RowPoliciesTest.aNewPolicyIsAuditedAsAGrant`

In a policy, `pg_has_role` can fail on an unknown role. Changes of policies are audited as `statement`, and not as `grant`.

**Cause.** `AppliedPolicies.membershipTest` falls back to the strict function. The audit's event goes by `AccessStatement` alone (Z6611).

No fix has been tried.
