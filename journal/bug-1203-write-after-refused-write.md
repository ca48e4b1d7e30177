# 1203: a plain write inherited the error of a refused asynchronous write

- **Found by** an independent model tester, as one `EINTR` of a plain append under load without a fault.
- **Cause.** `WritePositions` fails the later parts of a refused call. It took any next write at the refused one's end offset for such a part.
- **Fix.** It first inspects the caller, as `SplitWrites` does. A synchronous call sends no part after an error, so its request starts a new call.
- **Test.** `regression.1203`, which gives `ESPIPE` without the fix.
- **Cost.** One inspection for each write that is adjacent to a refused one.
- **Hidden callers** still inherited the error. Since 0.4.0, [hidden callers are refused](hidden-callers.md) (`regression.1641`).
