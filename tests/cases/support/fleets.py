"""What the cases on clusters of unequal nodes share. Each node is started with `coref node`, as docs/deploy.md says."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import time

from disks import PORTS_OF_A_NODE, Nodes
from harness import PORT, coref, log, require, wait_for

QUICK = [f"--set={role}-java-options=-XX:TieredStopAtLevel=1" for role in ("server", "executor")]


def size(cores, memory):
    return [f"--cores={cores}", f"--memory={memory}"]


class Fleet(Nodes):
    def address(self, node):
        return f"127.0.0.1:{PORT + node * PORTS_OF_A_NODE}"

    def name(self, node):
        return json.loads((self.disk(node) / "node.json").read_text())["id"]

    def voters(self, node=0):
        voters = self.storage(node).get("voters") or []
        return [it for it in self.everyone() if self.address(it) in voters]

    def distributor(self, node=0):
        return self.status(node).get("distributor") or {}

    def leader(self, node=0):
        name = require(wait_for(lambda: self.distributor(node).get("leader"), 120), "nobody leads")
        return next(it for it in self.everyone() if self.name(it) == name)

    def await_workers(self):
        everywhere = wait_for(lambda: len(self.distributor().get("executors", [])) == len(self.nodes), 240)
        require(everywhere, "not every node has a worker")

    def elect(self, wanted):
        """Ends distributors, which their supervisors start again, until one of these nodes leads."""
        for _ in range(12):
            if (leader := self.leader()) in wanted:
                self.await_workers()
                log(f"node {leader} leads")
                return leader
            self.signal_child(leader, "distributor", signal.SIGTERM)
            wait_for(lambda: self.distributor().get("leader") not in (None, self.name(leader)), 40)
        require(False, f"none of the nodes {wanted} was elected")

    def log_of(self, node, role):
        files = sorted((self.disk(node) / "logs").glob(f"{role}.log*"), reverse=True)
        return "".join(file.read_text(errors="replace") for file in files)

    def lines(self, role, text):
        return sorted(line for node in self.everyone() for line in self.log_of(node, role).splitlines() if text in line)

    def out_of_memory(self):
        """How often a worker has ended for lack of heap."""
        return len(self.lines("executor", "OutOfMemoryError")) + len(self.lines("node", "OutOfMemoryError"))


@contextlib.contextmanager
def fleet(folder, options_by_node, seeds, *common):
    """A new cluster whose first nodes are its seeds. With LOGS=FOLDER, its nodes' logs are kept there."""
    home = folder / "cluster"
    home.mkdir()
    secret = home / "secret"
    secret.write_text(secrets.token_hex(32))
    secret.chmod(0o600)
    ports = [PORT + node * PORTS_OF_A_NODE for node in range(len(options_by_node))]
    shared = [f"--secret-file={secret}", "--seeds=" + ",".join(f"127.0.0.1:{port}" for port in ports[:seeds]), *common]
    nodes = []
    for node, (port, options) in enumerate(zip(ports, options_by_node)):
        data = str(home / f"node{node}")
        command = ["./coref", "node", f"--dir={data}", f"--port={port}", *shared, *options]
        nodes.append({"url": f"http://127.0.0.1:{port}", "data": data, "command": command})
    token = coref("cluster", "token", "--secret-file", secret).stdout.strip()
    (home / "cluster.json").write_text(json.dumps({"token": token, "nodes": nodes}))
    service = Fleet(home / "cluster.json")
    try:
        service.start(service.everyone())
        require(
            wait_for(lambda: all((service.disk(n) / "node.json").exists() for n in service.everyone()), 180), "no start"
        )
        coref("cluster", "found", "--dir", service.disk(0))
        require(wait_for(service.all_ready, 240), "the nodes did not become ready")
        service.await_workers()
        log(f"{len(nodes)} nodes serve")
        yield service
    finally:
        service.kill([node for node in service.everyone() if "pid" in service.nodes[node]])
        for logs in home.glob("node*/logs") if os.environ.get("LOGS") else []:
            shutil.copytree(logs, f"{os.environ['LOGS']}/{logs.parent.name}", dirs_exist_ok=True)
        time.sleep(1)
