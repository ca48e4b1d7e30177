
The rename's lookup later took that read over, until deferred intents began to answer it. `CheckInodeIntact` now does it for a rename that
replaces a file; see [publish-round-trips.md](publish-round-trips.md).
