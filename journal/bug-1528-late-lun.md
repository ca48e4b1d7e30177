# 1528: the service gave up on a late LUN

**Found by** an independent model tester.

**Symptom.** Without its device, a start failed in 0.04 s, so the limit of 60 starts ended the retries after 303 s. After a power failure, an array
that boots later than its hosts left every host in need of a manual start.

**Cause.** The limit protects the incarnation numbers from a crash loop, but also counted starts that used none.

| option | verdict |
| --- | --- |
| Wait in `ExecStartPre` without a timeout, as the tester proposed. | The unit precedes `remote-fs.target`, and logins follow that. Nobody could log in to find out why the LUN is missing. |
| The same, without that order. | At shutdown, the node would stop before the users' sessions. |
| Wait for a limited time. | The retries would still end, after about an hour. |
| Wait for 45 s, and then reset the unit's start count. | Chosen. |

The wait repeats `status`, because a multipath map can exist before the array answers. The mount is attempted in any case, so a fault that fails only
`status` cannot prevent it.

A unit with `Requires=` is not started again after the first failed start. The manual therefore recommends `WantedBy=` too.

**Test.** `regression.1528.*` run the unit's commands with a stub for `systemctl`. They fail on 0.3.2.
The unit also ran once under systemd 252 in a guest, with a limit of 2 starts and a wait of 3 s. It survived five starts without the LUN, then mounted and started
its dependent service. With a faulty file, the limit still ended the retries.

**Cost.** One `status` per start. Without the LUN, the boot and `systemctl start` take 45 s longer.
