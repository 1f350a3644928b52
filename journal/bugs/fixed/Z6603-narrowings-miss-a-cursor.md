# Z6603, Z6604, Z6605. Three ways of narrowing a policy miss an open cursor and a commit
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `RowPoliciesTest.underSetRoleTheLoginsLeavingAGroupStopsACursor`, `aGroupThatIsJoinedAfterTheSnapshotShowsNoMoreRows`, `soDoesReplacingItWithTheSameText`

Six seconds after each change, `FETCH` gave rows that a new statement was denied, and `COMMIT` stored them. The tests were seen to fail first.

| id | cause | fix |
|---|---|---|
| Z6603 | Under `SET ROLE`, a policy tested `session_user`, but only the role's groups were required | The login's groups and tested privileges are required of the login |
| Z6604 | `pg_has_role` listed the groups of the newest catalog, and those of the snapshot were required | Both are the snapshot's |
| Z6605 | A replaced view or function was compared by its text alone | `Definition` also compares parameters, and what each name stands for. It replaces the two comparisons of texts |

**Cost.** Under `SET ROLE`, the login's leaving any group stops a statement whose view or policy reads the catalogs, unless that is just a policy's `pg_has_role` for the current user.
