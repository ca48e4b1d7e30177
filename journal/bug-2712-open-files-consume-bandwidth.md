# Bug 2712: idle nodes with many open files read every orphan queue

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** 64 nodes with 5,500 open files each read 1.1 GB/s, and 16 read 72 MB/s.

**Cause,** from reading the code. Once the open lists overflow, `OrphanPinner` reads each slot's whole queue at each heartbeat.

**Proposed fix.** Read only the queues that have changed.

**Test.** `tests/regression/bug_2712_open_files_consume_bandwidth.py`, an expected failure.
