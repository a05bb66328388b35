"""Ports, tokens and secrets."""

import itertools
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..clients.api import status_of
from . import commands
from .unauthenticated import ATTEMPTS, reply_to, speaks_tls

READS = ["snapshots/latest", "snapshots/0", "snapshots/0/assignments", "snapshots/0/mentions", "snapshots/0/model"]
READS += ["mentions/x", "entities/x", "search?name=x", "conflicts", "backlog", "status"]
READS += ["mentions/x/explanation", "decisions", "decisions/x", "snapshots/0/decisions", "changes?from=0"]
READS += ["status/epochs", "quarantine", "salvage", "salvage/list", "restore", "snapshots/0/redirects"]
READS += ["me", "users", "audit", "snapshots/0/conflicts", "snapshots/0/superseded", "snapshots/0/erasures"]
NAMED_SECRET = re.compile(r"(?i)(secret|password|token)\w*[=: ]+\"?[0-9A-Za-z+]{24,}")


def unauthenticated_peers(injector):
    """Tries every port of every node in every protocol, and inside TLS too. The cluster must also survive that."""
    cluster, record = injector.cluster, injector.record
    private = [cluster.secret, cluster.token, injector.workload.prefix]

    def attempt_all(node, protocol, port, role):
        where = f"{protocol} port {port} ({role} of {node.name})"
        record.probe("security", protocol == "tcp", f"{where} is one that this check can speak to")
        ways = [False, True] if speaks_tls(node.host, port) else [False]
        for attempt, tls in itertools.product(ATTEMPTS, ways):
            if not (port == node.port and attempt.name.startswith("HTTP")):
                reply = reply_to(attempt, node.host, port, tls)
                served = attempt.served(reply) or _shows_secret(reply.decode(errors="replace"), private)
                record.probe("security", not served, f"{where} refuses {attempt.name}{' in TLS' * tls}: {reply[:200]}")

    sockets = [(node, *socket) for node in injector.cluster.nodes for socket in node.listening()]
    record.probe(
        "checker", len(sockets) >= 3 * len(injector.cluster.nodes), f"the nodes' ports are found ({len(sockets)})"
    )
    if injector.read("/v1/status").get("node_tls"):
        node = cluster.nodes[0]
        record.probe("checker", speaks_tls(node.host, node.port + 1), "this check can speak the nodes' TLS")
    with injector.fault([]), ThreadPoolExecutor(len(sockets)) as pool:
        list(pool.map(lambda socket: attempt_all(*socket), sockets))
        _tokens(injector)


def _tokens(injector):
    cluster, url = injector.cluster, injector.node_with("node").url
    read, write = lesser_tokens(cluster)
    cases = [(path, None, token, 401) for path in READS for token in (None, "0" * 64, cluster.secret)]
    cases += [("mentions", b"", None, 401), ("mentions", b"", read, 403), ("refit", b"", write, 403)]
    cases += [("decisions", b"{}", None, 401), ("decisions", b"{}", read, 403), ("reconcile", b"queries={}", None, 401)]
    cases += [
        (path, b"", write, 403) for path in ("salvage", "purge", "quarantine/retry", "restore", "restore/mentions")
    ]
    cases += [(path, None, write, 403) for path in ("users", "audit", "salvage/list", "snapshots/0/superseded")]
    cases += [("mentions/x", "DELETE", token, wanted) for token, wanted in ((None, 401), (read, 403), (write, 403))]
    for path, data, token, wanted in cases:
        request = {"method": data} if data == "DELETE" else {"data": data}
        status = status_of(url, f"/v1/{path}", token, timeout=60, **request)
        injector.record.probe(
            "security", status == wanted, f"/v1/{path} gives {wanted} to a token without the right ({status})"
        )


def logged_reads_and_a_kill(injector):
    """Each read that was answered has its audit entry, though the node dies right after it."""
    cluster, node = injector.cluster, injector.node_with("node")
    token, paths = lesser_tokens(cluster)[0], [f"/v1/search?name=kalo+{number}" for number in range(50)]

    def entries():
        pages = [injector.read("/v1/audit?action=search&limit=1000")]
        while cursor := pages[-1]["next"]:
            pages.append(injector.read(f"/v1/audit?action=search&limit=1000&cursor={cursor}"))
        return sum(len(page["entries"]) for page in pages)

    def log_searches(switch):
        injector.expect("the setting is changed", lambda: commands.output(injector, "audit", "--log-searches", switch))

    log_searches("on")
    before = entries()
    answered = sum(status_of(node.url, path, token) == 200 for path in paths)
    node.kill()
    with injector.fault([node]):
        node.start()
    injector.recover()
    logged = entries() - before
    injector.record.probe("users", 0 < answered <= logged, f"each of {answered} reads has an entry ({logged})")
    log_searches("off")


def secrets_on_command_lines(cluster, record):
    lines = [line for node in cluster.nodes for line in node.command_lines().values()]
    record.probe(
        "security",
        not any(_shows_secret(line, [cluster.secret, cluster.token]) for line in lines),
        "no command line has a secret",
    )


def search_logs(cluster, record):
    """For secrets, and for failures that no client saw. Once the cluster has stopped, and its logs are saved."""
    known = [cluster.secret, cluster.token, *lesser_tokens(cluster)]
    logs = [path for path in (cluster.folder / "logs").rglob("*") if path.is_file()]
    texts = ((path, path.read_text(errors="replace")) for path in logs)
    leaks, out_of_memory, diverged, unrepeatable = [], [], [], []
    for path, text in texts:
        if _shows_secret(text, known):
            leaks.append(str(path))
        if "OutOfMemoryError" in text:
            out_of_memory.append(str(path))
        if "tree differs" in text:
            diverged.append(str(path))
        if "differ in their output" in text or "bytes of mail, of" in text:
            unrepeatable.append(str(path))
    record.probe("exact", not unrepeatable, f"each task that ran again gave the same rows and mail {unrepeatable}")
    record.probe("security", not leaks, f"none of {len(logs)} logs has a secret {leaks}")
    record.probe("overload", not out_of_memory, f"no process ran out of memory {out_of_memory}")
    record.probe("voters", not diverged or cluster.damaged, f"no voter found that its tree differed {diverged}")


def _shows_secret(text, known):
    return any(secret in text for secret in known) or NAMED_SECRET.search(text)


def lesser_tokens(cluster):
    environment = {**os.environ, "COREF_TOKEN": cluster.token}
    return [
        subprocess.check_output([*cluster.coref, "token", role], env=environment, text=True).strip()
        for role in ("read", "write")
    ]
