# Z4400. A folder such as `k=%E9` gives U+FFFD
Status: fixed
Found by: an independent tester (a model), on clients and connectors, as a lead
Test: `PathColumnsTest.aFoldersNameIsTypedAsAFieldIs`

Escapes that are no UTF-8, and `%00`, were replaced in silence, so `k=%E8` and `k=%E9` gave one value.

Such a name now stays as it is written, as one with a percent sign that escapes nothing does. Refusing it would take away folders such as `offer=10%de`, which nobody escaped.
The cost is that a writer who meant Latin-1 gets `%E9` and not `é`. The test was seen to fail first.
