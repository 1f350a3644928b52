# Z6014. A view's proxy labelled every new text, while its notice said that 45% go to the model
Status: open
Found by: an independent tester (a model), who saw it once
Test: `none`

After an insert, the refresh of a view with `agreement` sent no new text to the model. Either the notice or the promise of `agreement` was wrong. There is no script, and nobody has tried to make it happen again.
