# Unmerged work

These commits are ancestors of main, but their changes are not in this tree. Git on main treats them as merged, so check one out, and merge
from there. None has passed a whole CI run.

| commit | contents | state |
| --- | --- | --- |
| 62614fea | a limit on background commits (bug 1905) | Replaced by the [queues per record](bug-1905-own-transactions-abort-each-other.md). |
| 23f723f1 | the scripts of bugs 1545 and 2061 | |
| f39e901b | unsafe switches that bound the gains of CPU changes | Never merge it. |
