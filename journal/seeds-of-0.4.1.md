# The simulator's seeds for release 0.4.1

A release needs 50,000 new seeds to pass. Each row is `diskbound simulate --seed FIRST --count 1000` for adjacent ranges; 50,000 take about three minutes on 32 idle cores.

| commits | first seed | seeds | failures |
| --- | --- | --- | --- |
| c357cdb1 to ada801b5 | 400000000 | 45,500 | 2: the product's bug 3862, and the checker's 3860, which led to the product's 3861 |
| 76b0b3d8 | 500000000 | 25,000 | 1: the product's bug 3961 |
| 8eb354d4 | 600000000 | 50,000 | 4: the checker's bugs 3980 (twice), 3982 and 3983 |
| 8eb354d4 | 700000000 | 32,000 | 1: the product's bug 3984 |
| ffe879cd | 600000000 | 50,000 | none |

All of these causes are fixed. The last row repeats the third after those fixes, so its seeds were new to the candidate but not unseen.

**What to expect.** Eight of 152,500 unseen seeds failed, and three of them showed a bug of the product: an abort and two false errors. None showed lost or wrong data.
So a further 50,000 would probably find two or three failures. Two documented results would also fail a seed that reached them: the remainder of bug 2206, and `EXDEV` from a rename into a quota.
