# Z1560. A location's files can be passed on while `users_may_share` is off
Status: fixed
Found by: an independent tester (a model), on testing attachments
Test: `AttachmentsTest.aUserWhoMayNotShareCannotCopyFilesToThoseWhoLackTheLocation`

The check of a table's readers counted relations as sources, but not locations. So a user could insert files, or answers about them, into a table whose readers lacked the location. A location now counts as a source.
