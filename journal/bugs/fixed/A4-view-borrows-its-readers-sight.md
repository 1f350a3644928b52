# A4. Any user's view can copy the audit into what an administrator builds on it
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.aUsersViewCopiesNothingThatOnlyItsReaderMaySee`, `LentPrivilegesTest.aRefreshActsForTheViewsOwnerAlone`

A user replaced a view or function that an administrator's refresh or INSERT read, and pointed it at `system.audit`. Built-in tables show what their
reader may see, so the user got a copy of everyone's records.

A statement that stores rows now fails with 42501 if it reads a built-in table through a view or function that is neither its user's nor an
administrator's. Plain queries are unchanged. Showing only what both may see was rejected: a shared view of one's own costs would then silently give
nothing.

In a refresh, `session_user` and the barriers are now the owner's, and the owner needs the models too.
