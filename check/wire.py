"""Listens on the links between nodes for the names of the check's columns, which plans and the catalog carry."""

import socket
import struct
import threading
from collections import Counter
from contextlib import contextmanager, suppress

from record import now

ALL_PROTOCOLS, NODE_PORT = 3, 7433
NAMES = (b"customer_id", b"country_id", b"product_id")


@contextmanager
def listening(machines, record):
    asks = {socket.inet_aton(machine.ip): machine.encrypts for machine in machines}
    packets, readable, done = Counter(), Counter(), threading.Event()

    def listen(tap):
        while not done.is_set():
            with suppress(TimeoutError):
                frame = tap.recv(1 << 16)
                ends = frame[26:30], frame[30:34]
                if all(end in asks for end in ends) and NODE_PORT in struct.unpack("!HH", frame[34:38]):
                    is_encrypted = any(asks[end] for end in ends)
                    packets[is_encrypted] += 1
                    readable[is_encrypted] += any(name in frame for name in NAMES)

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as tap:
        tap.settimeout(0.1)
        listener = threading.Thread(target=listen, args=[tap], daemon=True)
        listener.start()
        yield
        done.set()
        listener.join()
    for is_encrypted, count in packets.items():
        record.add("wire", at=now(), is_encrypted=is_encrypted, packets=count, readable=readable[is_encrypted])
