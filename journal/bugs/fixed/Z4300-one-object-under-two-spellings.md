# Z4300. A file on MinIO loads again under another spelling of its path
Status: fixed
Found by: an independent tester (a model), as a lead on loads
Test: `BucketLoadsTest.eachVersionOfAFileLoadsOnceHoweverItsPathIsSpelled`, `BucketLoadsTest.ofTwoRacingSpellingsOneCommits`

`only_new` loaded one object three times, as `s3://bucket/key`, `s3://bucket//key` and `s3://bucket///key`. The record knows a file by its URI, and MinIO ignores the slashes that start a key.

Of 31 spellings that we tried, only these doubled rows. MinIO refuses dots and doubled slashes within a key, and a pattern that starts with a slash matches nothing there. `s3a://` and local paths were already made plain.

**Fix.** A look-up in the record also finds the entries that differ only in those slashes. On Amazon they can be other objects, so such an entry counts only if the store gives both keys the same ETag and time.
Choosing files and the check at the commit share that look-up. Nothing stored changes, so an older record counts under either spelling. Both tests were seen to fail first. Amazon was not tried.

We rejected dropping the slashes from the path: that would hide such objects on Amazon, and change `filename`. A link on a disk stays another file, since tools such as `rsync --link-dest` give each day's folder the same inode.

**Cost.** Two more requests for each look-up of a file that is recorded under another spelling.
