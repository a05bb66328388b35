"""Passes frames between two interfaces, and holds each for a while. The kernel may lack netem.

delay.py FIRST SECOND MILLIS JITTER_MILLIS SPARED_HOST in-order|any-order
"""

import heapq
import itertools
import random
import select
import socket
import sys
import time

SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE = 263, 15, 23, 33
EVERY_PROTOCOL = 3
ADDRESSES = slice(10 + 26, 10 + 34)
"""Of an IPv4 frame, after the header in which the kernel notes its checksum and segments."""


def open_raw(interface: str) -> socket.socket:
    raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL))
    raw.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    raw.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    raw.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    raw.bind((interface, EVERY_PROTOCOL))
    return raw


def main(first: str, second: str, millis: str, jitter: str, spared_host: str, order: str) -> None:
    ends = [open_raw(first), open_raw(second)]
    spared = socket.inet_aton(spared_host)
    held: list[tuple[float, int, socket.socket, bytes]] = []
    numbers, due = itertools.count(), 0.0
    print("ready", flush=True)
    while True:
        wait = max(0.0, held[0][0] - time.monotonic()) if held else None
        for end in select.select(ends, [], [], wait)[0]:
            frame, other = end.recv(1 << 17), ends[1 - ends.index(end)]
            if spared in (frame[ADDRESSES][:4], frame[ADDRESSES][4:]):
                other.send(frame)
            else:
                delay = float(millis) + random.uniform(-float(jitter), float(jitter))
                due = max(time.monotonic() + delay / 1000, due if order == "in-order" else 0)
                heapq.heappush(held, (due, next(numbers), other, frame))
        while held and held[0][0] <= time.monotonic():
            _, _, other, frame = heapq.heappop(held)
            other.send(frame)


if __name__ == "__main__":
    main(*sys.argv[1:])
