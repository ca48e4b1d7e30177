# A mirror of the root directory

With sector 18 or its block unreadable, [every read and publish failed](online-repair.md). The root's inode and root bucket
now have a mirror in block 13, which format 1 left unused.

| option | verdict |
| --- | --- |
| A backup that is updated after the commit, like a journal's | It can be stale, which gives wrong lookups. |
| Failing over to the mirror for writes too | It needs a decision that all nodes share, or a primary that returns is stale. |
| The same intent in both copies, and no change while one is damaged | Chosen. One journal CAW decides both, so there is no failover and no clock. |
| No deferred intents or cache marks in the root | Not needed. A deferred intent is part of the body, so it is in both copies, and its removal visits both. Every writer and marker needs the primary, so the marks stay there. |

A change of the root costs a second CAW, and a read if a peer made the previous one. Other directories gain no command.

At first each attempt read the mirror after the transaction's body. That gave peers another round trip in which to cause a
conflict, and a `chmod` of the root on a node with 1 s of latency took 22 s, against the test's limit of 15 s. Reading the
mirror beside the body of each repeated attempt gave 17 s, because the first attempt still failed.
Reading both copies concurrently gave 22 s again, when one resolved several round trips after the other. The read now repeats, under a
claim, until both agree, and the test takes 10 s, as it does without a mirror. That is one seed, in which the copies agreed at once.

`upgrade` copies the two images with their intents, because the closed journals decide both copies alike. It does so after it has
converted the superblock: the previous release could otherwise change the root after a failed upgrade, and leave a stale mirror.

## What is not mirrored

- The root's state record changes by plain CAWs, so `stat` of the root gives `EIO` while sector 17 is damaged. Invented times could
  hide a change or step back.
- A root bucket that is full or contended splits into an ordinary block of 8 buckets. Each of those sectors affects only its
  names, but the whole block has them all.
- A damaged copy is restored only by `fsck --repair`. An unreadable sector has no image for a CAW, and a plain write could land late.
