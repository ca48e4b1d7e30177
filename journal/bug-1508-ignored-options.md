# 1508: a mistake in the options silently dropped `ro`

**Found by** an independent model tester.

**Symptom.** `node_name=node07 ro`, `node_name=node07;ro` and `x-systemd.after=multipathd.service ro` gave writable mounts. So did `OPTIONS=ro` and
`export MOUNT_OPTIONS=ro` in the service's file. `node07 # rack 3`, `$HOSTNAME` and `%H` became node names.

**Cause.** Two values accepted any byte. systemd skips the lines of an environment file that it cannot parse, and any name is a valid variable.

**Fix.** White space around an option is removed, and white space or a semicolon inside one is an error. A chosen node name must look like a host
name, which also catches `node07:ro`, quotes and a no-break space. The host name itself is not checked, since Linux's default is `(none)`.

The service first runs `check-config`, which accepts only the lines whose meaning to systemd is the evident one. Writing it showed four more ways to
lose `ro`: a repeated key, a backslash at the end of a comment, an unclosed quote, and a byte order mark before the first key.

| option for the service's file | verdict |
| --- | --- |
| Source it in a shell. | `export` and comments would work, but `MOUNT_OPTIONS=noexec ro` would run `ro`, and CRLF would break. |
| Let `mount` read it. | The metrics unit, `SPDLOG_LEVEL` and users' drop-ins use it as an environment, so two parsers would have to agree on every form. |
| Check it, and let systemd read it. | Chosen. |

**Left.** mount(8) removes `x-` options before it runs the helper, so the node cannot see a mistake inside one.

**Test.** `regression.1508.*`, which fail on 0.3.2. Of 23 generated variants of one file, systemd 252's parser read 19 like the original and two with the
intended change. The check refused the other two: an empty file, and a comment after a value.

**Cost.** One short process per start. Names with other characters must be changed.
