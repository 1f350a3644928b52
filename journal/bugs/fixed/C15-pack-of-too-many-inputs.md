# C15. A pack that is refused as "too many inputs" is sent for ever
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.aPackThatIsRefusedAsTooManyInputsIsHalved`

"Too many inputs" lowered only the size of batches of embeddings, so a refused chat pack was sent unchanged for ever. Its rows are now halved too. The size is not remembered, so each such pack costs a refused request for each halving.
