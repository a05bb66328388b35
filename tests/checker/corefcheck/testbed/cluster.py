"""The nodes together, set up as docs/deploy.md says."""

import contextlib
import hashlib
import hmac
import http.client
import itertools
import json
import random
import re
import secrets
from pathlib import Path

from ..clients.api import request, status_of
from ..waiting import wait_for
from .disks import Folder, Image
from .network import Loopback, Namespaces
from .node import Node
from .sandbox import sh

MEMORY_MB = 4096
RETENTION = 60
"""Short, so that segments and logs are collected while faults inject."""
BACKLOG = 1000
"""For each shard. Low, so that an overload reaches it in seconds."""


class Cluster:
    distributed = True

    def __init__(
        self,
        coref,
        folder,
        size,
        sandboxed,
        memory,
        zones,
        backlog,
        settings,
        shards=None,
        old_coref=None,
        failing_name=None,
    ):
        """With `old_coref`, that version runs until `upgrade`. Mentions of `failing_name` make a stage throw."""
        self.coref = old_coref or coref
        self.newer = coref if old_coref else None
        self.failing_name = failing_name
        self.folder = folder
        self.is_scaled_down = Path(coref[0]).with_name("SCALED_DOWN").exists()
        self.controls = folder / "controls"
        """What a build with `planted/scaled-down.patch` is told from outside."""
        self.network = Namespaces() if sandboxed else Loopback()
        self.has_images = sandboxed and Image.available(folder)
        self.secret = secrets.token_hex(32)
        self.token = hmac.new(self.secret.encode(), b"token/admin", hashlib.sha256).hexdigest()
        self.size = size
        self.shards = shards or 2 * size
        self.memory = memory
        self.zones = zones
        self.backlog = backlog
        self.settings = [f"retention-seconds={RETENTION}", f"backlog={backlog}", "plain-http=on", *settings]
        self._numbers = itertools.count(1)
        self.nodes = []
        self.removed = []
        """Their disks are destroyed."""
        self.damaged = False
        """Whether any of a node's files may have been damaged, so that a voter is right to find its tree wrong."""

    def __enter__(self):
        (self.folder / "secret").touch(mode=0o600)
        (self.folder / "secret").write_text(self.secret)
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
        for node in list(self.nodes):
            self.remove(node)

    def found(self, count):
        self.nodes = self.nodes or [self._new_node() for _ in range(count)]
        for node in self.nodes:
            self._start(node)
        # Older versions found a cluster as soon as all seeds run.
        if self.distributed and re.search(r"^ +found\b", sh(*self.coref, "cluster", "--help"), re.M):
            first = self.nodes[0]
            wait_for((first.folder / "node.json").exists, 300)
            sh(*first.on_node, *self.coref, "cluster", "found", "--dir", first.folder)

    def declare_lost(self, gone, via):
        addresses = [node.address for node in gone]
        sh(*via.on_node, *self.coref, "cluster", "declare-lost", *addresses, "--dir", via.folder)

    def add(self):
        node = self._new_node()
        self._start(node)
        self.nodes.append(node)
        return node

    def upgrade(self):
        """Starts the stopped nodes with the newer version."""
        self.coref, self.newer = self.newer, None
        for node in self.nodes:
            self._start(node)

    def remove(self, node):
        node.kill()
        node.save_logs()
        node.disk.remove()
        self.nodes.remove(node)
        self.removed.append(node)

    def others(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    def ready(self):
        return all(status_of(node.url, "/readyz") == 200 for node in self.nodes)

    def status(self, among=None):
        return self.get("/v1/status", among)

    def get(self, path, among=None):
        """The answer of any node that gives one, or an empty one. It is not recorded."""
        nodes = [node for node in among or self.nodes if node.running]
        for node in random.sample(nodes, len(nodes)):
            try:
                response, body = request(node.url, path, self.token, timeout=5)
                if response.status == 200:
                    return json.loads(body)
            except (OSError, http.client.HTTPException):
                continue
        return {}

    def refusal(self, node):
        """Why the node gives no status, in its own words."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            return json.loads(request(node.url, "/v1/status", self.token)[1]).get("detail", "")
        return ""

    def successor(self):
        """The node of the candidate that is next in line: the last, apart from the leader, to say that it is ready."""
        leader = self.distributor()
        ready = {
            line: node
            for node in self.nodes
            if node is not leader and "distributor" in node.roles()
            for line in node.log("distributor").rpartition("Elected as")[2].splitlines()
            if "Ready to lead" in line
        }
        return ready[max(ready)] if leader and ready else None

    def rebuilds(self):
        """How many attempts at a rebuild from the record the distributors have logged."""
        return sum(node.log("distributor").count("rebuilding slice 1 ") for node in self.nodes)

    def distributor(self):
        return self._named((self.status().get("distributor") or {}).get("leader"))

    def zookeeper_leader(self):
        return self._named(self._storage().get("zookeeper_leader"))

    def voters(self):
        voters = self._storage().get("voters", [])
        return [node for node in self.nodes if node.address in voters]

    def relays(self):
        relays = {entry["address"] for entry in self.status().get("nodes", []) if entry.get("relay")}
        return [node for node in self.nodes if node.address in relays]

    def has_all_copies(self, nodes):
        """Whether these nodes alone are live, and "fully replicated" as docs/operations.md defines it."""
        status = self.status(nodes)
        storage = status.get("storage") or {}
        live = {entry["address"] for entry in status.get("nodes", []) if entry["live"]}
        addresses = {node.address for node in nodes}
        voting = live == addresses and len(addresses & set(storage.get("voters", []))) == min(5, len(nodes))
        writable = len(storage.get("bookies", [])) == len(nodes)
        return voting and writable and storage["short_of_copies"] == 0 and not storage["refilling"]

    def _storage(self):
        return self.status().get("storage") or {}

    def _named(self, name):
        return next((node for node in self.nodes if name in (node.name, node.address)), None)

    def _new_node(self):
        number = next(self._numbers)
        disk = (Image if self.has_images else Folder)(self.folder / "disks" / f"node{number}")
        zone = f"zone{number % self.zones}" if self.zones else None
        return Node(f"node{number}", self.network.place(number), zone, disk, self.folder / "logs")

    def _start(self, node):
        options = {
            "--id": node.name,
            "--dir": node.folder,
            "--host": node.host,
            "--port": node.port,
            "--seeds": ",".join(seed.address for seed in self.nodes[:5]),
            "--secret-file": self.folder / "secret",
            "--shards": self.shards,
            "--cores": 1,
            "--memory": self.memory,
            **({"--zone": node.zone} if node.zone else {}),
        }
        settings = [word for setting in self.settings for word in ("--set", setting)]
        node.command = [*self.coref, "node", *itertools.chain(*options.items()), *settings]
        if self.is_scaled_down:
            (self.controls / node.name).mkdir(parents=True, exist_ok=True)
            node.environment["COREF_CONTROLS"] = str(self.controls / node.name)
        node.start()


class SingleProcess(Cluster):
    """`coref serve`: the whole service in one process, on one disk."""

    distributed = False

    def _start(self, node):
        place = ["--dir", node.folder, "--host", node.host, "--port", node.port]
        if not self.newer:  # Older versions do not know the option.
            place.append("--plain-http")
        node.command = [*self.coref, "serve", *place, "--retention", RETENTION, "--backlog", self.backlog]
        node.environment = {"COREF_TOKEN": self.token}
        node.start()
