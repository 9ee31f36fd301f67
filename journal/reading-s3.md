# Reading from S3

2027-01-07

## The choice

Copying a prefix to disk first would have been a few lines, but needs room for a whole checkpoint, optimizer state and all.
A reader of its own for S3 would have had its own input rule. So every reader now goes through `input/storage.h`, and S3 is a
second implementation of it. These options were reasoned about, not built.

**One state.** A listing gives each object's ETag, and every ranged read sends it as `If-Match` and compares the reply's. After
the last row, the folders are listed again. Listings are kept in between, so an object costs no request until it is read.

**An outage is not an absence.** Several checks treat a file that they cannot read as having nothing to say, such as a checksum in
a parent folder. So a request that uses up its attempts is remembered, and fails the publish at its last check.

**Reading ahead** grows with what has been read in order, up to six requests of 8 MiB. A header then costs one request of 32 KiB, and a
small tensor in a large file little more. A column-major array is still slow: it takes a request for each column of each 16 MiB.

**libcurl is loaded when first needed.** Linked in, it would put thirty libraries, with a second TLS library among them, into every
shard node, and the programs would no longer run on a machine with only glibc and OpenSSL. It signs the requests. Version 7.88 neither
sorts nor encodes a query before signing, so the client does.

**Credentials come only from variables.** Profiles, web identity and instance metadata are each a protocol of their own, and the
last is a request to an address that the user never named. Temporary credentials are not renewed during a publish.

It has run against SeaweedFS 4.18 on loopback, and never against AWS or with a session token. Publishing 528 MB took 1.8 s and 203 MB
of memory, against 1.3 s and 88 MB from local files: medians of three runs on a busy machine, with no network delay.
