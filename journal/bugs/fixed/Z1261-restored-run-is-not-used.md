# Z1261. A missing run that is restored is not used
Status: fixed
Found by: an independent tester (a model), on following the manual's advice for a missing file
Test: `AnswerStoreTest.aRunThatWasMissingIsUsedOnceItIsRestored`

A worker that found a run missing dropped it from its listing without a word. It listed again only when it next loaded or compacted, so it bought the answers again though the file was back.

A worker now checks each changed listing against the manifest, in the background. It logs what is missing, and lists every 5 s until that is restored.
