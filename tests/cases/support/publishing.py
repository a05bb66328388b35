"""What the cases on interrupted publishes share."""

import mmap
import signal
import time

from disks import Nodes, people
from harness import CONTROL, Failure, chance, ndjson, require, signal_process


def stop_in_a_publish(service: Nodes) -> int:
    """Pauses one voter between the two steps of a publish, and returns its node."""
    address = service.storage()["zookeeper_leader"]
    leader = next(node for node in range(3) if service.address(node) == address)
    distributor = service.status()["distributor"]["leader"]
    victim = chance.choice([node for node in range(3) if node != leader and f"node{node}" != distributor])
    voter = int((service.disk(victim) / "pids" / "voter.pid").read_text())
    for attempt in range(20):
        newest = max(service.disk(leader).glob("voter/*/version-2/log.*"), key=lambda file: int(file.suffix[1:], 16))
        with open(newest, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as logged:
            epoch = require(service.epoch(leader), "no epoch") + 1
            start = max(0, logged.rfind(b"/coref/"))
            service.offer([], ndjson(people(f"late{attempt}", 5)))
            deadline = time.monotonic() + 20
            while (
                logged.find(b"/coref/outlines/%d" % epoch, start, start + 200_000) < 0 and time.monotonic() < deadline
            ):
                pass
            if CONTROL:
                time.sleep(5)
            signal_process(voter, signal.SIGSTOP)
        time.sleep(2)
        if CONTROL or service.epoch(leader) == epoch - 1:
            return victim
        signal_process(voter, signal.SIGCONT)
        time.sleep(2)
    raise Failure("no publish was interrupted")
