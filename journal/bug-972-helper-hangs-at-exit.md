# 972: the helper of a killed node hangs at its exit

**Found in** the processes that the regression cases left behind.

**Symptom.** A node has a mount namespace of its own, as in a container, and is killed. `diskbound-help` then never ends,
and keeps the loop device.

**Cause,** from its kernel stack. As the namespace's last process, it unmounts the filesystem while it exits, and waits for
the reply to DESTROY. Presumably its own descriptor of the connection is released only afterwards.

**Open.** No fix has been tried, and no test shows it, since the process would remain. The runner of the regression cases
now keeps each namespace open until its processes have ended.
