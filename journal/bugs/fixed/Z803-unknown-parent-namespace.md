# Z803. Our REST catalog lists the children of a namespace that does not exist
Status: fixed
Found by: a reviewer (a model), who compared the code with the services' documents
Test: `LakehouseTest.pyicebergReadsOurTableThroughTheRestCatalog`

`GET /v1/namespaces?parent=x` gave an empty list for any `x`.

**Fix.** It is 404 unless the user can see that schema, as the specification asks.
