# Local users and the disk server

## Problem

Without a token, the server accepted every loopback connection. Any local user could read or overwrite the LUN,
whatever the permissions of the files in it. The data directory's files already had mode 0600.

## Options

| option | verdict |
| --- | --- |
| Always require a token, or generate one in a file | Every client would need the variable or the path, and the documented commands would stop working. |
| A Unix socket with `SO_PEERCRED` | Changes the `tcp://` device names. |
| Search `/proc/net/tcp` | Linear in the host's sockets for each login, and the listing is not atomic. |
| One `sock_diag` query for the client's socket | Chosen. |

The check is part of the login, which precedes commands and control requests. Every failure refuses the client.

The kernel can report user 0 for a closed socket, so a client that sends a login and a write and then closes
could pass as root. The server therefore requires a socket with an inode. The first version also required the
state ESTABLISHED. That refused the protocol tests' client, which shuts down its sending side and is still
identifiable.
