# Z1262. Repeated members of a reply are blended
Status: fixed
Found by: an independent tester (a model), on comparing odd replies with ab2ea7d3
Test: `JsonFieldsTest.chosenFieldsAreWhatATreeHasThere`

If a reply had `choices`, `message` or `usage` twice, the reader kept the first one's fields where the second had none. A text that was cut off could so get another choice's `finish_reason`, and pass as whole.

Only the last member of a name now counts, as in a tree.
