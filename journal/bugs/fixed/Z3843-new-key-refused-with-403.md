# Z3843. The former API key serves on only if the new one is refused with 401
Status: fixed
Found by: an independent tester (a model), on rotating keys
Test: `KeyFileTest`

A key that the gateway did not know yet was put in an `api_key_file`. Where that drew 403 or 400, every query failed with 39000. [Z3046](Z3046-last-good-key-and-authorities.md)'s fix looked only for 401.

**Fix.** Until a key has had an answer, each of the three puts it in doubt, and the request goes again with the former key. A 400 or 403 may be the row's, so one for the former key is passed on, and ends the doubt.

**Cost.** A refused row just after a change of key is sent once more, unbilled. Rows that the former key is refused for each lead to another try of the new one.

The test was seen to fail first, and the tester's script passes.
