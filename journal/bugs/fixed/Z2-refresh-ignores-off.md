# Z2. REFRESH under model_cache = 'off' asks nothing for an incremental view
Status: fixed
Found by: an independent tester (a model), on materialized views
Test: `RenewedAnswersTest.aRefreshWithTheCacheOffAsksAboutEveryRow`

An incremental refresh kept the pieces whose files were unchanged, whatever the setting. It asked nothing, or only about new rows, so one text could have two answers in the view.

Under `'off'` a refresh now keeps no piece.
