#!/usr/bin/env python3
"""Appends the events of all clients to one history file.

A client starts an operation only after its invocation is in the file, and reports the completion
only after the operation has returned. So if a completion precedes an invocation in the file, it did
so in real time, whatever the clients' clocks do.
"""

import argparse
import asyncio
import time


async def serve_clients(host, port, history_file):
    start_time = time.monotonic()

    async def serve_client(reader, writer):
        try:
            while (line := await reader.readline()).endswith(b"\n"):
                elapsed_time = time.monotonic() - start_time
                history_file.write(b"[%.6f,%s" % (elapsed_time, line[1:]))
                if line.startswith(b'["invoke"'):
                    writer.write(b"%.3f\n" % elapsed_time)
        except ConnectionError:
            pass  # The operation of a killed client stays unanswered.
        writer.close()

    server = await asyncio.start_server(
        serve_client, host, port, limit=1 << 26, backlog=1024
    )
    print(f"{host}:{server.sockets[0].getsockname()[1]}", flush=True)
    await server.serve_forever()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path")
    parser.add_argument("--listen", default="127.0.0.1:0", metavar="HOST:PORT")
    options = parser.parse_args()
    host, port = options.listen.rsplit(":", 1)
    with open(options.history_path, "xb", buffering=0) as history_file:
        asyncio.run(serve_clients(host, int(port), history_file))


if __name__ == "__main__":
    main()
