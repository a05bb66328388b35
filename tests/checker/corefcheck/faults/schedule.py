"""The loss of one node after another on real machines. Each runs the same schedule, and injects only its own faults."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import time
from urllib.parse import urlsplit

from ..clients.api import request
from ..testbed.sandbox import sh

ROLES = ["plain", "voter", "distributor", "zookeeper-leader"]
PLAN = [f"{failure}-{role}" for failure in ("kill", "cut") for role in ROLES]
NOTICE = 2
"""Seconds before its fault at which a victim is chosen, so that all machines choose from a healthy cluster's status."""


class Machine:
    def __init__(self, url, token, command):
        self.url = url
        self._token = token
        self._command = command
        self._start()

    def status(self):
        return json.loads(request(self.url, "/v1/status", self._token)[1])

    @contextlib.contextmanager
    def kill(self, _peers):
        os.killpg(self._node.pid, signal.SIGKILL)
        self._node.wait()
        yield
        self._start()

    @contextlib.contextmanager
    def cut(self, peers):
        """Clients still reach the node."""
        hosts = "{ " + ", ".join(socket.gethostbyname(peer.rpartition(":")[0]) for peer in peers) + " }"
        chains = [
            f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {hosts} drop; }}\n"
            for hook, end in [("input", "saddr"), ("output", "daddr")]
        ]
        sh("nft", "-f", "-", stdin=f"table ip coref {{\n{''.join(chains)}}}\n")
        try:
            yield
        finally:
            sh("nft", "delete table ip coref")

    def _start(self):
        self._node = subprocess.Popen(
            self._command, stdin=subprocess.DEVNULL, stdout=sys.stderr, start_new_session=True
        )


def follow(machine, plan, first, period, hold):
    """Prints each fault of this machine, as `check analyse --faults` takes it."""
    address = urlsplit(machine.url).netloc
    for number, kind in enumerate(plan):
        failure, role = kind.split("-", 1)
        due = first + number * period
        time.sleep(max(0, due - NOTICE - time.time()))
        try:
            status = machine.status()
            leaders = _leaders(status)
            if _node_with(role, status, leaders, number) != address:
                continue
        except (OSError, LookupError, TypeError, ArithmeticError):
            continue  # This node has not recovered, as the clients' record will show.
        time.sleep(max(0, due - time.time()))
        fault = {"kind": kind, "nodes": [machine.url], "one_node_lost": True}
        fault["roles"] = [name for name, leader in leaders.items() if leader == address]
        if failure == "cut":
            fault.update(minority=[machine.url], under_three=[machine.url])
        with getattr(machine, failure)([node["address"] for node in status["nodes"] if node["address"] != address]):
            fault["start"] = time.time()
            time.sleep(hold)
            fault["end"] = time.time()
        print(json.dumps(fault), flush=True)


def _leaders(status):
    addresses = {node["id"]: node["address"] for node in status["nodes"]}
    return {
        "distributor": addresses[status["distributor"]["leader"]],
        "zookeeper-leader": status["storage"]["zookeeper_leader"],
    }


def _node_with(role, status, leaders, number):
    if role in leaders:
        return leaders[role]
    voters = status["storage"]["voters"]
    live = (node["address"] for node in status["nodes"] if node["live"])
    followers = sorted(address for address in live if address not in leaders.values())
    candidates = [address for address in followers if (address in voters) == (role == "voter")]
    return candidates[number % len(candidates)]
