# Listing a tree with attributes

## Problem

`find -size` and `du` send the node a lookup and a `stat` per file, one after the other. That is at least a round trip to the LUN
per file, so under 1,000 files/s on modest, or twelve days for a billion files. The target was 50,000 files/s.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Many threads that call `fstatat` | Two FUSE requests, a leaf read and a kernel inode per file. |
| READDIRPLUS | Also creates a kernel inode and a node id per file, and the kernel may not cache the attributes anyway. |
| A tool that reads the device, like `fsck` | Needs the LUN, so only root, and sees no unsynced write. |
| An ioctl that takes names | No state in the node, but a leaf read per file beside the inode's. |
| **An ioctl that returns a range of the open directory's listing, with attributes** | One read per file. |

The listing is the directory stream that `readdir` uses, which is already shared, encoded and bounded. Its entries now include the
allocation id, and so take 16 bytes and the name instead of 8. FUSE limits an ioctl's argument to 16 KiB, which holds a batch of 128
entries. The batches of one directory are independent, so 32 threads serve one large directory as well as many small ones.

Each entry goes through `Filesystem::GetAttributes`, so a scan sees what `stat` would. A file that has lost its last link since the
listing is looked up again: a republished tile must not be omitted.

## Results

`bench/scan` with 100,000 files on modest, on 32 cores at a load of 80: 54,000 to 65,000 files/s in one directory, and 31,000 to
35,000 in 200. The node used 17 to 21 µs of CPU per file, including its polling.
