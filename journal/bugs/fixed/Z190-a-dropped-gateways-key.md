# Z190. A gateway that is made anew can use the key of a dropped one
Status: fixed
Found by: a reviewer (a model), by reading
Test: `CredentialsTest`

A worker remembered the last key of each `api_key_file`, for while the file is being replaced. It did so by the path alone, so a later gateway with that path sent the old key though the file was gone.

The key is now remembered for one gateway at one URL. The test's check was written with the fix, since it needs the new field that tells two gateways of one name apart.
