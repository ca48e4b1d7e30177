# Bug 3627: a hard link in an overlay gives `ESTALE` after the first name's removal

**State:** open; it needs a change of the kernel. **Found by** an independent model tester.

**Cause,** from the kernel's source. All links share one inode of overlayfs, which keeps the upper dentry of the first name. Each walk to any link revalidates that dentry, and a failure
becomes `ESTALE`. The node gets a LOOKUP of the removed name.

**Why no fix exists.** That LOOKUP would have to return the file. It cannot be told from the revalidation of the first name itself, and after a rename over that name, overlayfs needs two different
answers for it. The data is intact, and a new mount of the overlay shows it.

**Test.** `tests/regression/bug_3627_overlay_link_stays_stale.py`, an expected failure.
