"""Legal mentions that are hard to resolve or to read."""

import itertools
import json
import signal
import string
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, urlencode

from ..clients.api import status_of
from ..clients.mentions import HUGE, subject

REQUEST = 500
"""Mentions in each."""
MAX_WIDE_MENTIONS = 120_000
HUGE_MENTIONS = 20_000
CODES = ["".join(pair) for pair in itertools.product(string.ascii_lowercase + string.digits, repeat=2)]


def wide_filings(scene):
    """A full backlog of companies with 4 KB of attributes each, which all give the e-mail address of one agent."""
    rng, cluster = scene.rng, scene.cluster
    agent = {"city": "Leeds", "email": "filings@agent.example"}
    resolve(scene, [_company(scene, "Acme Formations Ltd", {**agent, "identifier": "10234567"}) for _ in range(100)])
    forms = [{**agent, **_lists(rng.sample(CODES, 40 * 32))} for _ in range(20)]
    count = min(MAX_WIDE_MENTIONS, cluster.shards * cluster.backlog)
    filings = [_company(scene, subject(4 * (10**6 + number))[1], rng.choice(forms)) for number in range(count)]
    with scene.fault([], what=f"{count} mentions"):
        resolve(scene, filings)


def huge_entity(scene):
    """One company gets 15 million distinct values. After each quarter, every node is asked about it in every way."""
    rng, cluster, name = scene.rng, scene.cluster, "Acme Holdings Ltd"

    def filing():
        letters = "".join(rng.choices(string.ascii_lowercase, k=24 * 32 * 6))
        words = [letters[at : at + 6] for at in range(0, len(letters), 6)]
        return _company(scene, name, {"city": "Leeds", "identifier": "4455667", **_lists(words)})

    servers = [node.roles().get("server") for node in cluster.nodes]
    with scene.fault([]):
        for _ in range(4):
            filings = [filing() for _ in range(HUGE_MENTIONS // 4)]
            resolve(scene, filings)
            mention = "/v1/mentions/" + quote(filings[0]["id"], safe="")
            entity = "/v1/entities/" + scene.read(mention)["entity"]
            search = "/v1/search?" + urlencode({"name": name})
            reconcile = "/v1/reconcile?" + urlencode({"queries": json.dumps({"q": {"query": name}})})
            paths = [mention, f"{mention}/explanation", f"{entity}?limit=1000", search, reconcile]
            for node, path in itertools.product(cluster.nodes, paths):
                status = status_of(node.url, path, cluster.token, timeout=60)
                allowed = (200, 503, 422) if path.endswith("/explanation") else (200, 503)
                scene.record.probe("overload", status in allowed, f"{node.name} answers {path} ({status})")
    size = scene.read(entity)["size"]
    scene.record.probe("checker", size > HUGE_MENTIONS // 2, f"the entity is huge ({size} mentions)")
    unharmed = servers == [node.roles().get("server") for node in cluster.nodes]
    scene.record.probe("overload", unharmed, "no read of a huge entity ends a server")


def failing_mentions(scene):
    """Two mentions make a stage throw, and the distributor may die while it looks for them."""
    writers = scene.workload.writers
    failing = [
        {"id": writers.new_id(), "type": "person", "name": scene.cluster.failing_name, "attrs": {}} for _ in range(2)
    ]
    ids = {mention["id"] for mention in failing}
    scene.failing |= ids
    scene.record.add("failing", ids=sorted(ids), end=scene.record.now())
    with scene.fault([]):
        send(scene, scene.holder("node"), writers.batch_of(scene.rng, failing, reused=False))
        scene.expect("the status says that epochs fail", lambda: scene.read("/v1/status/epochs")["epochs"]["failing"])
        if scene.rng.random() < 0.5:
            time.sleep(scene.rng.uniform(0, 20))
            scene.holder("distributor").signal(signal.SIGKILL, "distributor")
        scene.expect("the mentions at fault are found", lambda: quarantined(scene).keys() >= ids)
    for mention_id in ids:
        size = scene.read("/v1/entities/" + quarantined(scene)[mention_id])["size"]
        scene.record.probe("quarantine", size == 1, f"{mention_id} is an entity by itself ({size})")
    scene.expect("the others are let out", lambda: quarantined(scene).keys() == scene.failing, "quarantine")


def quarantined(scene):
    """The entity of each mention in quarantine. All that fit on a page, which is far more than there should be."""
    return {entry["id"]: entry["entity"] for entry in scene.read("/v1/quarantine?limit=1000")["mentions"]}


def _lists(values):
    return {f"k{key}": ";".join(values[32 * key : 32 * key + 32]) for key in range(len(values) // 32)}


def _company(scene, name, attrs):
    return {"id": scene.workload.writers.new_id() + HUGE, "type": "company", "name": name, "attrs": attrs}


def resolve(scene, mentions, reused=True):
    """Sends them to all nodes at once, and waits for the epoch in which they are due."""
    writers, nodes = scene.workload.writers, scene.cluster.nodes
    batches = [
        writers.batch_of(scene.rng, mentions[at : at + REQUEST], reused) for at in range(0, len(mentions), REQUEST)
    ]
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(lambda node, batch: send(scene, node, batch), itertools.cycle(nodes), batches))
    due = scene.read("/v1/snapshots/latest")["epoch"] + 2
    scene.expect("they are resolved", lambda: scene.workload.readers.newest >= due)


def send(scene, node, batch):
    scene.expect("they are acknowledged", lambda: scene.workload.writers.send(node.url, batch)["status"] == 200)
