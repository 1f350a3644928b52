# Z5104. Base64 vectors of another width become garbage
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `DoubtfulRepliesTest.vectorsAreRightHoweverBase64CodesThem`

256 numbers of 8 bytes were read as 512 of 4. A worker now asks for plain numbers first, and gives base64 up if its vectors differ from those in size or magnitude. The requests that are open then are bought again. [What a reply means](../../what-a-reply-means.md) has the options that lost.
