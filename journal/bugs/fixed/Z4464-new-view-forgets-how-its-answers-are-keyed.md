# Z4464. DROP and CREATE of an upgraded view bring back replaced answers
Status: fixed
Found by: an independent tester (a model), on the fix of Z4200
Test: `RandomAnswersOfViewsTest.noAnswerShowsInTwoViewsOrReturnsOnceReplaced`, `OldEntriesTest.aViewsAnswersGoToNoNewViewButThatOfTheJobWhichBeganIt`

A regression of [Z4200](Z4200-files-of-one-name-share-random-answers.md), whose fix stays since its bug was worse. After a refresh under `model_cache = 'off'`, a DROP and a CREATE of the same name showed the answers of 0.4.0 again.
It needs a view that 0.4.0 created less than a day before, since only then do a dropped view's answers serve the next. For the same reason the new view buys its answers about files with namesakes again.

**Cause.** The record of which keys apply is in the view's entry, while a dropped view's answers outlast it.

**Tried and undone.** Keeping the record with the answers cured this, but views that were made under one name share those, and then paid again: [Z4520](Z4520-views-of-one-name-share-their-record.md).

**Fix.** The fault was wider: without any upgrade, a renamed view and its successor shared their answers. Now [a generation belongs to one view](../../one-key-for-random-answers.md#a-generation-belongs-to-one-view).
