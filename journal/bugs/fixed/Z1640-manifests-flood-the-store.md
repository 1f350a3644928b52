# Z1640. Requests for manifests of answers grow with the square of the workers
Status: fixed
Found by: a count of requests, after a working night on 64 machines
Test: `StoreRequestsTest.oneWorkerWritesTheManifestForAll`

Workers finish their segments at about the same time, and raced for the manifest's next version. Each also asked the store about every file that the manifest named, and did so again whenever another had compacted meanwhile.

One worker now writes for all, and the check compares listings. [The counts](../../requests-for-answers.md) have more.
