# Write caches without FUA

## The problem

A LUN with WCE=1 and DPOFUA=0 was refused, and istgt and some commercial arrays report that. Targets
that refuse MODE SENSE from an unregistered host could be opened only by the host that ran `mkfs`.

## Options

| option | verdict |
| --- | --- |
| An operator's declaration that the cache is protected | Rejected: a wrong one loses data silently. |
| SYNCHRONIZE CACHE after writes only | A peer can read a commit, and act on it, before its writer has synchronized it. |
| SYNCHRONIZE CACHE with the usual retries | After a power loss the retry that follows the unit attention succeeds, and acknowledges a write that is gone. A mutant keeps this case tested. |
| SYNCHRONIZE CACHE after each read and write, on the same path, valid only within the command timeout and without a unit attention or path failure in between | Chosen. |

It covers the whole LUN, as Linux's does. One command for several waiters would save commands, but was
not built, and the cost was not measured: no array with a slow cache was available.

FUA is omitted only for NV_SUP=1 with V_SUP=0. V_SUP=0 alone could come from a target that leaves the
byte empty.

## Hosts without a registration

A reservation refuses their SYNCHRONIZE CACHE. Failing their reads would stop `status` and every join,
so the reads succeed, and the cache is synchronized after the registration. No write is sent until the
durability check has passed.

## istgt

Replacing the transport at link time would have skipped the sysfs and `SG_IO` code, so the test preloads
a library under the unchanged program. istgt accepts one login per second, and logging in concurrently
did not help (88 s for the test either way), so the tools run on a host with one path. It has no APTPL,
so reservations still need the LIO guests.
