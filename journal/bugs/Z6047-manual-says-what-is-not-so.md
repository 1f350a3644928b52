# Z6047. The manual says what is not so
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

The README said that no wrong answer or leak was known, and the known issues claimed to list every open bug. Both now list them all, and `journal/bugs/README.md` no longer calls three fixed bugs open.

Promise 3 still gives an early cancel one second (K32), and promise 8 says "whatever its plan" (K29). The guide to loads says that a file is read as it was meant or fails (Z6012). Each becomes true with that bug's fix.
Z5860, Z5861, Z5867 and Z5868 have no page.
