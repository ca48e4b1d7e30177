# Bug 2413: no_default_permissions skipped checks

**Found by** a review of the known issues. With that option, the kernel applied no `fs.protected_*` setting and no mode of a socket or a device.

**Cause.** The kernel sends no request for those checks, so the node cannot make them.

**Fix.** The option is deleted, with the ACCESS handler and the guess whether a lookup opens a FIFO. A mount ignores the word with a warning, since an error
would leave a host without its mount after the next boot.

**Test.** `403.deleted_option_skips_no_check`. The cases of bugs 221 and 1325 used the option to keep `link` from querying the file. They now use a
set-user-ID file, which `may_linkat` does not query either.

**Cost.** A mount that had the option gets about twice the requests per path, and can use call counters.
