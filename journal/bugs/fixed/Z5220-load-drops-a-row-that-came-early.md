# Z5220. A load drops for good a row that only came early
Status: fixed
Found by: a reviewer (a model), on the design of the declared rules
Test: `FilteredLoadsTest.anOrderWhoseCustomerComesLaterIsNotLost`, `FilteredLoadsTest.aMissingAnswerDropsNoRowUnasked`, `LoadOracleTest`

`only_new` with `JOIN customers` recorded an order's file though its customer was not there yet, so the order never loaded. A test of a value against the clock did the same, as did an answer that was missing under `model_error_policy = 'null'`.
The manual said that such rows are rejected for good, but nothing in the statement showed that its writer knew.

Under [the declared rules](../../which-files-load.md) these fail unless the call has `may_drop_rows => true`.
