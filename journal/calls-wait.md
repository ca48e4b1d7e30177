# Calls wait instead of failing with EAGAIN

## The problem

Commit 6eb1039 answered every timeout with EAGAIN, and timed out early where the kernel holds a directory lock:
after 1.2 s behind a writer, and after 1.4 s on a full volume. The guess was that programs retry a retryable
error. With default settings, unmodified programs did this instead:

| fault | program | result |
| --- | --- | --- |
| a writer with 5 s of latency | Python iterates over 100,000 lines | 0 lines, exit code 0 |
| the LUN stalls for 50 s | `shutil.copyfileobj` | 131,072 of 6,888,896 bytes, no error |
| a writer pauses for 3 s | `shutil.move` | copies and unlinks; half of an fsynced file is lost |
| the same | `python3 -u >>log` | 72 to 74 of 100 lines |
| a writer pauses for 2 s | `msync`, repeated | succeeds without the stores |
| a writer crashes | Go appends | waits forever for an epoll event |

The early timeouts did not even keep directories free. A second waiter in the claim queue blocked one for
12.9 s, and `lseek(SEEK_END)` for 14 to 16 s. And a caller survived SIGKILL for as long as an outage lasted.

## Errors

| option | outcome |
| --- | --- |
| EAGAIN only with `O_NONBLOCK` | Go sets that flag on every file. |
| never time out | The promise is a wait of one lease period, and a live writer that cannot commit would block forever. |
| always EIO | Loses "had no effect". |
| **no limit for the LUN, a lease period for a peer, then ETIMEDOUT** | Python, Java, Go, Node, GDAL, SQLite, rsync and nginx report it. `perl -p` and stdio without `ferror` ignore it, as they do EIO. |

The prototype kept EAGAIN below the front end and translated it in the reply. Here `GetErrno` changed instead: a
refused lock and a timeout then differ everywhere, and the simulator's checker now wants a cause for a lock
request's timeout, as for any other.

An append always times out with EIO. It may be one part of an asynchronous write, whose repetition would
duplicate the others. That replaces the heuristic that guessed the parts from threads and offsets; a positional
write is repeatable anyway. A page writeback never times out, because the page is already marked clean. LOOKUP
times out only with `io_timeout`, because its error detaches the mounts below the name.

## Signals

The kernel sends one INTERRUPT per request, for the first signal of any kind, so SIGKILL after Go's SIGURG sends
none. Answering each INTERRUPT with EINTR would break programs that do not expect it from a disk. So after an
INTERRUPT the node polls `/proc/TID/status` for a fatal signal. `/proc/TID/stat` can deadlock with `execve`
(by reading).

Without a limit, SIGTERM would not stop a node during an outage. Its requests are abandoned two lease periods
after the signal. The prototype also made `evict` and `grow` wait forever, by changing `Volume`'s default; only a
mounted node does so now.

## Directory locks

After ESTALE the VFS drops its locks and repeats the call once. So a blocked change answers ESTALE, and the
first request of the second path walk waits.

| how that request knows what to wait for | outcome |
| --- | --- |
| the front end guesses: the source's writer, or else space (the prototype) | Each new kind of wait needs a method of `Filesystem` and another guess. A link that lacks space waits for the wrong thing. |
| the wait returns a closure that starts it again | Needs a `Session`, which `node/space` cannot name. |
| **the wait keeps running under a context of its own, and the call is cancelled** | `WaitForPeer` wraps any wait, and the front end knows none of them. |

Failures on the way:

- The first version waited only for the blocks that the call needed. Three creations waited beside a dead node, one
  block came free, all three were repeated, and two then held the directory for 13.8 s. A deferred wait now asks
  for 64 more blocks: 0.05 s.
- `bind` of a Unix socket is not repeated, so it waits in place. So does a CREATE after an OPEN that got ESTALE.

Two nodes on an in-memory disk server, on a busy 32-core machine, one run each:

| the writer pauses for 6 s | longest unrelated publish in that directory |
| --- | --- |
| rename, or link with bare names | 0.06 s |
| 16 renames | 0.82 s |
| rename with bare names | 6.0 s; 0.06 s with `default_permissions` |
| rename behind a waiting write | 5.7 s |

The last two are accepted, although 6eb1039 freed the directory after 1.2 s by failing the call. With bare names,
the second walk has no request outside the lock. Behind a write, the rename waits in the kernel for the inode lock,
and the node sees only a LOOKUP: a cached dentry would need two ESTALE replies, and with an uncached one the second
reaches the program. Every `open` now waits for the writer, so that few writes have to.

In the same setting, 377 renames and links beside a writer with 30 ms of latency saw no ESTALE, and 1,862 publishes
around a 100 s stall no error. Random seeds now defer every other change, and one in six has practically no
`io_timeout`.
