# Z1080. Many small files run the coordinator out of memory
Status: fixed
Found by: `bench feed`, at its full size
Test: `ManifestIndexTest.mergingDecodesOnlyManifestsWithFilesThatShareAPartition`

Loading 100,000 files of 20 columns failed with "out of memory", after over 60,000. Each round of automatic merging held the description of every small file, with the bounds of all its columns.
That cause was found by reading, and the load succeeded after the fix. Listing the splits of a whole table held the same descriptions.

Both now keep only what they use of a file. Merging also passes over a manifest whose small files share no partition with another.
