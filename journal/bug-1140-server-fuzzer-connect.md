# Bug 1140: the server fuzzer aborted on its own timer signal

**Found by** a run of 600 s, after about 96,000 inputs. It is an error of the test.

**Cause.** libFuzzer sends SIGALRM to check its timeout, and the fuzzer's blocking `connect` threw on `EINTR`.

**Fix.** It connects asynchronously.

**Test.** None fails reliably without the fix, since the signal must arrive during that call.
