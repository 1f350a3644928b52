# Z1565. A PDF or an MP3 that begins with padding is refused
Status: fixed
Found by: an independent tester (a model), on testing attachments
Test: `MediaTokensTest.paddingBeforeAPdfOrAnMp3DoesNotHideItsType`

Blank lines before a PDF's header, or zeros before an MP3's first frame, made it a file of no known type. Such padding is now skipped within the first 4 kB. A search for the header anywhere in those bytes was rejected: it would take a mail or an archive that holds a PDF for one.
