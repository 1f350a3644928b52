# Z164. A login that the directory cannot check leaves no record
Status: fixed
Found by: an independent tester (a model), on connectors, logins and upgrades
Test: `LdapTest.aLoginThatTheDirectoryCannotCheckIsRecordedAndNotCalledWrong`, `LdapTest.aGroupHasAllItsNames`

The error left `Logins.admit` before the record was made, and the REST catalog called it a wrong password. Every refusal there is now recorded with its own code, and the catalog answers 503.
The same tester saw that a group with two `cn` values counted only by the first; all count now. Before the fix the audit had no row, and the group's member was refused.

Such attempts do not count in the throttle, or an outage of the directory would slow everyone's next login.
