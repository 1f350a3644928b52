# Z1568. A view that lends only a location is no barrier
Status: fixed
Found by: an independent tester (a model), on testing attachments
Test: `AttachmentsTest.aViewThatLendsALocationHidesItsOtherFilesAndItsUrl`

If its reader could read the table of paths, the view counted as hiding nothing. The reader's conditions then ran before a model's filter in the view, and whether they failed told what the hidden files held. A location that the reader may not use is now a hidden source, as such a table is.
