# Z2003. A copy of an earlier release's cluster folder runs on the original's store
Status: fixed
Found by: an independent reviewer (a model), on reading the journal
Test: `ClusterCommandTest.anOldFolderStartsOnAStoreOutsideItOnlyIfThatIsNamed`

[O2](O2-copied-folder-runs-on-the-original.md) left this case: a folder from before 0.3.0, with its store elsewhere. The test showed its copy starting.

No file that those releases wrote says where the folder was, so the copy and the original have the same bytes. Files' times would tell only some ways of copying.

**Fix.** Such a folder no longer starts on the store that it remembers. Its user must give `--store` once, and the folder is recorded then. That costs the original one refused `cluster up`. The test was seen to fail first.
