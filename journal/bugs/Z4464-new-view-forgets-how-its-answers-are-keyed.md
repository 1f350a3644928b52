# Z4464. DROP and CREATE of an upgraded view bring back replaced answers
Status: fixed
Found by: an independent tester (a model), on the fix of Z4200
Test: `ViewFilesTest.aNewViewOfTheNameFindsHowItsAnswersAreKeyed`

A regression of [Z4200](Z4200-files-of-one-name-share-random-answers.md), never released. After a refresh under `model_cache = 'off'`, a DROP and a CREATE of the same name showed the answers of 0.4.0 again.
The record of which keys apply was in the view's entry, while a dropped view's answers outlast it. The record is now kept with the answers, and still commits with the refresh. It cost nothing.
