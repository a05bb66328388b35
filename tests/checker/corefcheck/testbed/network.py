"""Where nodes listen, and what comes between them."""

import contextlib
import itertools
import os
import random
import socket
import subprocess
import sys
from pathlib import Path

from .sandbox import sh

PORTS_OF_A_NODE = 16
CLIENTS = "10.200.0.254"


class Namespaces:
    """A network namespace for each node, on one bridge. Clients sit on the bridge, and always reach all."""

    can_cut = True

    def __init__(self):
        self._cuts = itertools.count()
        self._ip(
            "link set lo up",
            "link add name lab address 02:00:00:00:00:01 type bridge",
            f"addr add {CLIENTS}/24 dev lab",
            "link set lab up",
        )

    def place(self, number):
        """The node's host, its first port, and the words that run a command on it."""
        name, host = f"node{number}", f"10.200.0.{number}"
        self._ip(
            f"netns add {name}",
            f"link add name {name} type veth peer name eth0 netns {name}",
            f"link set {name} master lab up",
        )
        sh("ip", "-n", name, "-batch", "-", stdin=f"link set lo up\naddr add {host}/24 dev eth0\nlink set eth0 up\n")
        return host, 7700, ["nsenter", f"--net=/run/netns/{name}"]

    @contextlib.contextmanager
    def dropping(self, *flows, percent=100):
        """Loses every packet of each flow: (sending nodes, receiving nodes), and optionally the ports.

        With `percent`, only that share of them, at random.
        """
        table = f"bridge cut{next(self._cuts)}"
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(f"{self._match(*flow)} {chance} drop\n" for flow in flows)
        sh(
            "nft",
            "-f",
            "-",
            stdin=f"table {table} {{\n chain c {{\n type filter hook forward priority 0;\n{rules} }}\n}}\n",
        )
        try:
            yield
        finally:
            sh("nft", f"delete table {table}")

    @contextlib.contextmanager
    def delaying(self, node, millis, jitter, in_order=True):
        """Holds each packet between the node and the other nodes for about so long, both ways."""
        name = node.name
        self._ip(
            f"link add name {name}a type veth peer name {name}b",
            f"link set {name}a up arp off",
            f"link set {name}b master lab up",
        )
        words = [Path(__file__).with_name("delay.py"), name, f"{name}a", millis, jitter, CLIENTS]
        words.append("in-order" if in_order else "any-order")
        with subprocess.Popen([sys.executable, "-I", *map(str, words)], stdout=subprocess.PIPE) as relay:
            try:
                if not relay.stdout.readline():
                    raise RuntimeError("delay.py did not start")
                self._ip(f"link set {name} nomaster arp off")
                yield
                if relay.poll() is not None:
                    raise RuntimeError("delay.py ended early")
            finally:
                relay.kill()
                self._ip(f"link delete {name}a", f"link set {name} master lab arp on")

    @staticmethod
    def _match(senders, receivers, ports=()):
        def among(values):
            return "{ " + ", ".join(map(str, values)) + " }"

        to_ports = f"tcp dport {among(ports)}" if ports else ""
        return f"ip saddr {among(n.host for n in senders)} ip daddr {among(n.host for n in receivers)} {to_ports}"

    @staticmethod
    def _ip(*commands):
        sh("ip", "-batch", "-", stdin="\n".join(commands) + "\n")


class Loopback:
    """For machines where namespaces cannot be made: all nodes on 127.0.0.1, and no partitions."""

    can_cut = False

    def __init__(self):
        self._next = 17000 + PORTS_OF_A_NODE * random.Random(os.getpid()).randrange(100)

    def place(self, _number):
        while not all(self._free(port) for port in range(self._next, self._next + PORTS_OF_A_NODE)):
            self._next += PORTS_OF_A_NODE
        self._next += PORTS_OF_A_NODE
        return "127.0.0.1", self._next - PORTS_OF_A_NODE, []

    @staticmethod
    def _free(port):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) != 0
