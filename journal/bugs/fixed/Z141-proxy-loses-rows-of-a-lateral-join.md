# Z141. With `agreement`, a lateral join or a correlated subquery loses rows
Status: fixed
Found by: an independent tester (a model), on analysts' answers
Test: `ProxyTest.allUsesOfACallGiveARowOneLabel`

The subquery's plan ran the outer rows twice, call included, and joined the runs on the label. One run had a proxy and the other asked the model, so a row on which they differed had no partner.
It is [Z142](Z142-two-uses-give-two-labels.md) within one use, and has the same fix.
