# Z1564. EXPLAIN shows a location's URL to a view's reader
Status: fixed
Found by: a developer (a model), on building attachments
Test: `AttachmentsTest.aViewThatLendsALocationHidesItsOtherFilesAndItsUrl`

`system.locations` hides it from one who may not use the location. Plans now print only the name and the path.
