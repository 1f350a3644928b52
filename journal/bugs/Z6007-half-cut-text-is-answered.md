# Z6007. An answer about a text that the server cut is stored
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `OddGatewaysTest.aTextThatLostAThirdFailsToo`

A server that silently cuts up to half of a text gives an answer about the rest, which is stored. Declare `max_input_bytes`.

**Cause.** The check compares billed tokens with the text's size, and is sure only at about twice the context.

No fix has been tried.
