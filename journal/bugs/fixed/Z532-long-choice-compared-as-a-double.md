# Z532. A long integer that is not among the choices is accepted
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `QuestionsTest.aDocumentFitsItsSchema`

With the choice 1234567890123456789, the answer 1234567890123456800 was stored. Choices and bounds were compared as doubles. A schema's integers are now compared exactly. Its fractions are read as doubles, and are still compared so.

A stored answer is checked again when it is used, so such an answer is bought again.
