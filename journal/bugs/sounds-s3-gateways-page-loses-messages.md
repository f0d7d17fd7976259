# A gateway's maintenance page passes for a stored file

**Fixed.**

**Who found it.** A model that tested the connectors and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-s3-gateways-page-loses-messages), a gateway in front of a dead S3 answered 200 with a page. Each new message was deleted from every member, and was in no bucket.

**Cause.** Any 200 counted as stored. A page also passed for an empty listing, and for a damaged file.

**Fix.** A file is moved only if the ETag is its MD5, or else a listing has it. A web page with the status 200 fails any request, and a download with other bytes counts as lost only if a listing works.

**Test.** `TestAGatewaysPageIsNeitherAStoredFileNorALostOne`.

**Cost.** One more request for each file in a bucket that is encrypted with KMS. A first version asked with HEAD for every file.
