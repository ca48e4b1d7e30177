"""A TCP proxy between one node and the disk server that cuts and delays its connections."""

import contextlib
import random
import socket
import threading
import time


class CuttingProxy:
    def __init__(self, server_device):
        host, port = server_device.removeprefix("tcp://").split(":")
        self.server_address = (host, int(port))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.device = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        self.cut_probability = 0.0
        self.max_delay_seconds = 0.0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            node, _ = self.listener.accept()
            try:
                server = socket.create_connection(self.server_address)
            except OSError:
                node.close()
                continue
            for pair in ((node, server), (server, node)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(*pair, node), daemon=True).start()

    def forward_bytes(self, source, destination, node):
        """At a cut, the node reconnects at once, and the server gets its last bytes late."""
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if random.random() < self.cut_probability:
                    size = random.choice([len(data), random.randrange(len(data))])
                    if source is node:
                        node.shutdown(socket.SHUT_RDWR)
                        time.sleep(random.uniform(0, self.max_delay_seconds))
                    destination.sendall(data[:size])
                    break
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)
