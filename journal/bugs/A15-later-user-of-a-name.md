# A15. A later user of the same name gets the earlier one's usage and answers
Status: open
Found by: two independent testers (models), on access and on the call path (as C13)
Test: `RenewedAnswersTest.aLaterUserOfTheSameNameGetsNoneOfTheEarlierOnesAnswers`

Under `share_answers = 'user'`, `KeyMaker` hashes the user's name, and `system.usage` goes by name too. A user who is dropped and made again inherits both.

No fix was tried. Hashing the role's id would make every user buy their stored answers again, so only new roles can get a salt, which must then travel with each statement.
