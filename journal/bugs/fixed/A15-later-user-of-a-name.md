# A15. A later user of the same name gets the earlier one's usage and answers
Status: fixed
Found by: two independent testers (models), on access and on the call path (as C13)
Test: `RenewedAnswersTest.aLaterUserOfTheSameNameGetsNoneOfTheEarlierOnesAnswers`

Under `share_answers = 'user'`, `KeyMaker` hashed the user's name, and `system.usage` went by name too. A user who was dropped and made again inherited both.
The test failed with `[the usage of user 1] Expecting empty but was: [["2027-01-06", "ana", "m", "20", ...]]`.

Hashing the role's id would make every user buy their stored answers again. So a new role gets a salt, which travels with each statement, and is part of its
answers' keys and of its usage's. A role of an earlier release has the salt 0, which leaves both as they were. Such a role keeps what it had already inherited.
An administrator sees both users' usage, in separate rows.
