"""Two registers that number their rows alike, and a correction of one, sent by `coref ingest` while a node dies.

It comes after the last snapshot was read, since the command decides what is sent. The record holds only its probes.
"""

import json
import shutil
import time

from ..clients import mentions
from ..clients.api import request, status_of
from . import commands
from .injector import Injector
from .outages import kill_node
from .salvage_and_restore import export, lines

ROWS = 300


def sources_under_kills(injector: Injector) -> None:
    cluster, probe = injector.cluster, injector.record.probe

    def table(name: str, first: int) -> tuple[list, dict[int, str]]:
        names = {row: mentions.subject(first + row)[1] for row in range(ROWS)}
        if name == "corrected":
            names.update((row, f"{names[row]} Junior") for row in range(0, ROWS, 2))
        file = cluster.folder / f"{name}.csv"
        file.write_text("id,name\n" + "".join(f"{row},{text}\n" for row, text in names.items()), encoding="utf-8")
        return ["ingest", file, "--type", "person", "--wait"], names

    (directors, _), (landlords, others) = table("directors", 1000), table("landlords", 2000)
    correct, corrected = table("corrected", 1000)
    probe("loads", commands.output(injector, *directors, "--source", "d"), "the first table is sent")
    probe("loads", not commands.output(injector, *landlords, "--source", "d"), "a table of other people is refused")
    node = injector.node_with("distributor")
    with (
        commands.start(injector, *landlords, "--source", "l") as second,
        commands.start(injector, *correct, "--source", "d") as third,
    ):
        try:
            time.sleep(injector.rng.uniform(1, 5))
            with kill_node(injector, node, None), injector.fault([node]):
                injector.expect("both commands return", lambda: None not in (second.poll(), third.poll()))
        finally:
            second.kill()
            third.kill()
    probe("loads", second.returncode == third.returncode == 0, "both commands succeed; see logs/commands.log")
    folder = export(injector)
    held = {row["id"]: row["name"] for row in map(json.loads, lines(folder, "mentions"))}
    for source, names in (("d", corrected), ("l", others)):
        wrong = [row for row, name in names.items() if held.get(f"{source}:{row}") != name]
        probe("loads", not wrong, f"the source {source} has the rows of its last load, but for {wrong[:10]}")
    shutil.rmtree(folder)
    injector.expect("every node is ready", cluster.ready)
    _bound_token(injector)


def _bound_token(injector: Injector) -> None:
    cluster = injector.cluster
    injector.expect("a feed is added", lambda: commands.output(injector, "user", "set", "feed", "ingest"))
    order = json.dumps({"user": "feed", "source": "d"}).encode()
    token = json.loads(request(cluster.nodes[0].url, "/v1/tokens", cluster.token, order, timeout=60)[1])["token"]
    for node in cluster.nodes:
        for source, expected in (("d", 200), ("l", 403)):
            row = json.dumps({"id": f"{source}:new", "type": "person", "name": "Ana Ruiz"}).encode()
            status = injector.expect(
                f"{node.name} answers the feed",
                lambda node=node, row=row: {status_of(node.url, "/v1/mentions", token, row)} - {None, 429, 503},
            )
            injector.record.probe("users", status == {expected}, f"a token of d gets {status} for an id of {source}")
