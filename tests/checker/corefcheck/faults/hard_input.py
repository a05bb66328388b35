"""Legal mentions that are hard to resolve or to read."""

import itertools
import json
import signal
import string
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, urlencode

from ..clients.api import status_of
from ..clients.mentions import HUGE, SYLLABLES, subject

REQUEST = 500
"""Mentions in each."""
MAX_WIDE_MENTIONS = 120_000
HUGE_MENTIONS = 20_000
BUSY_FILINGS = 8000
CODES = ["".join(pair) for pair in itertools.product(string.ascii_lowercase + string.digits, repeat=2)]


def wide_filings(injector):
    """A full backlog of companies with 4 KB of attributes each, which all give the e-mail address of one agent."""
    rng, cluster = injector.rng, injector.cluster
    agent = {"city": "Leeds", "email": "filings@agent.example"}
    resolve(
        injector, [_company(injector, "Acme Formations Ltd", {**agent, "identifier": "10234567"}) for _ in range(100)]
    )
    forms = [{**agent, **_lists(rng.sample(CODES, 40 * 32))} for _ in range(20)]
    count = min(MAX_WIDE_MENTIONS, cluster.shards * cluster.backlog)
    filings = [_company(injector, subject(4 * (10**6 + number))[1], rng.choice(forms)) for number in range(count)]
    with injector.fault([], what=f"{count} mentions", tolerated=True):
        resolve(injector, filings)


def huge_entity(injector):
    """One company gets 15 million distinct values. After each quarter, every node is asked about it in every way."""
    rng, cluster, name = injector.rng, injector.cluster, "Acme Holdings Ltd"

    def filing():
        letters = "".join(rng.choices(string.ascii_lowercase, k=24 * 32 * 6))
        words = [letters[at : at + 6] for at in range(0, len(letters), 6)]
        return _company(injector, name, {"city": "Leeds", "identifier": "4455667", **_lists(words)})

    servers = [node.roles().get("server") for node in cluster.nodes]
    with injector.fault([], tolerated=True):
        for _ in range(4):
            filings = [filing() for _ in range(HUGE_MENTIONS // 4)]
            resolve(injector, filings)
            search = "/v1/search?" + urlencode({"name": name})
            # The filings may form several entities for a while, and the largest is the hardest to read.
            largest = max(injector.read(f"{search}&limit=100")["entities"], key=lambda found: found["size"])
            entity = "/v1/entities/" + largest["id"]
            member = injector.read(f"{entity}?limit=1")["mentions"][0]["id"]
            mention = "/v1/mentions/" + quote(member, safe="")
            reconcile = "/v1/reconcile?" + urlencode({"queries": json.dumps({"q": {"query": name}})})
            paths = [mention, f"{mention}/explanation", f"{entity}?limit=1000", search, reconcile]
            for node, path in itertools.product(cluster.nodes, paths):
                status = status_of(node.url, path, cluster.token, timeout=60)
                allowed = (200, 503, 422) if path.endswith("/explanation") else (200, 503)
                injector.record.probe("overload", status in allowed, f"{node.name} answers {path} ({status})")
        if injector.workload.erasing:  # The entity has to be resolved again, without this mention.
            erase(injector, member)
            await_due_epoch(injector)
    sizes = [found["size"] for found in injector.read(f"{search}&limit=100")["entities"]]
    whole = max(sizes) >= 0.99 * HUGE_MENTIONS
    injector.record.probe("resolution", whole, f"the {HUGE_MENTIONS} filings of one company are one entity: {sizes}")
    survived = servers == [node.roles().get("server") for node in cluster.nodes]
    injector.record.probe("overload", survived, "no read of a huge entity ends a server")


def busy_company(injector):
    """Thousands of filings of one company arrive at once."""
    name, count = "Busy Nominees Ltd", min(BUSY_FILINGS, injector.cluster.shards * injector.cluster.backlog)
    associates = (subject(4 * (10**6 + number) + 1)[1] for number in range(count))
    filings = [_company(injector, name, {"address": "1 Park Row", "associates": each}) for each in associates]
    with injector.fault([], tolerated=True):
        resolve(injector, filings, reused=False)
        await_due_epoch(injector)
    sizes = [found["size"] for found in injector.read("/v1/search?" + urlencode({"name": name}))["entities"]]
    injector.record.probe("resolution", max(sizes) >= 0.99 * count, f"{count} alike filings are one entity: {sizes}")


def erase_what_is_shown(injector):
    """Two people are first filed with a remark, and then without. One such mention is erased, and one corrected."""
    new_id, remark = injector.workload.writers.new_id, "(adopted, file sealed)"
    people = [subject(4 * injector.rng.randrange(10**6, 10**7) + 1) for _ in range(2)]
    plain = [
        [{"id": new_id(), "type": kind, "name": name, "attrs": attrs} for _ in range(4)] for kind, name, attrs in people
    ]
    first = [{**m, "attrs": {**m["attrs"], "birth_date": f"{m['attrs']['birth_date']} {remark}"}} for m, *_ in plain]
    with injector.fault([], tolerated=True):
        resolve(injector, first, reused=False)
        resolve(injector, [*plain[0][1:], *plain[1][1:]], reused=False)
        erase(injector, first[0]["id"])
        resolve(injector, [{**plain[1][0], "revision": 1}], reused=False)
    for _, name, _ in people:
        found = injector.read("/v1/search?" + urlencode({"name": name}))["entities"]
        shown = [found, *(injector.read(f"/v1/entities/{entity['id']}") for entity in found)]
        injector.record.probe(
            "shown", found and remark not in str(shown), f"nothing shows a remark that is gone: {found}"
        )


def evidence_against_a_decision(injector):
    """Two namesakes write on two subjects, and are ruled different. Then thousands of texts touch both subjects."""
    rng, workload = injector.rng, injector.workload
    vocabulary = sorted({"".join(rng.choices(SYLLABLES, k=4)) for _ in range(20_000)})
    names = [subject(4 * (10**6 + number) + 1)[1] for number in range(600)]

    def texts(name, count, *topics):
        words = ((word for topic in topics for word in rng.sample(topic, 60 // len(topics))) for _ in range(count))
        return [
            {"id": workload.writers.new_id(), "type": "person", "name": name, "context": " ".join(w)} for w in words
        ]

    law, music = rng.sample(vocabulary, 90), rng.sample(vocabulary, 90)
    lawyer, musician = texts(names[0], 1000, law), texts(names[0], 1000, music)
    others = [text for _ in range(3000) for text in texts(rng.choice(names), 4, rng.sample(vocabulary, 90))]
    ruling = ["different", *sorted([lawyer[0]["id"], musician[0]["id"]])]
    with injector.fault([], tolerated=True):
        resolve(injector, [*others, *lawyer, *musician], reused=False)
        injector.expect("it is ruled", lambda: workload.analysts.rule(rng, injector.node_with("node").url, ruling))
        await_due_epoch(injector)
        resolve(injector, texts(names[0], 2000, law, music), reused=False)
    readers, epoch = workload.readers, workload.readers.newest
    injector.expect(
        "the snapshot can be read, for `snapshots_obey_their_decisions`",
        lambda: readers.stream(rng, "assignments", epoch) and readers.stream(rng, "decisions", epoch),
    )


def failing_mentions(injector):
    """Two mentions make a stage throw, and the distributor may die while it looks for them."""
    writers = injector.workload.writers
    failing = [
        {"id": writers.new_id(), "type": "person", "name": injector.cluster.failing_name, "attrs": {}} for _ in range(2)
    ]
    ids = {mention["id"] for mention in failing}
    injector.failing |= ids
    injector.record.add("failing", ids=sorted(ids), end=injector.record.now())
    with injector.fault([]):
        send(injector, injector.node_with("node"), writers.batch_of(injector.rng, failing, reused=False))
        injector.expect(
            "the status says that epochs fail", lambda: injector.read("/v1/status/epochs")["epochs"]["failing"]
        )
        if injector.rng.random() < 0.5:
            time.sleep(injector.rng.uniform(0, 20))
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
        injector.expect("the mentions at fault are found", lambda: quarantined(injector).keys() >= ids)
    for mention_id in ids:
        size = injector.read("/v1/entities/" + quarantined(injector)[mention_id])["size"]
        injector.record.probe("quarantine", size == 1, f"{mention_id} is an entity by itself ({size})")
    injector.expect("the others are let out", lambda: quarantined(injector).keys() == injector.failing, "quarantine")


def quarantined(injector):
    """The entity of each mention in quarantine. All that fit on a page, which is far more than there should be."""
    return {entry["id"]: entry["entity"] for entry in injector.read("/v1/quarantine?limit=1000")["mentions"]}


def _lists(values):
    return {f"k{key}": ";".join(values[32 * key : 32 * key + 32]) for key in range(len(values) // 32)}


def _company(injector, name, attrs):
    return {"id": injector.workload.writers.new_id() + HUGE, "type": "company", "name": name, "attrs": attrs}


def resolve(injector, mentions, reused=True):
    """Sends them to all nodes at once, and waits for the epoch in which they are due."""
    writers, nodes = injector.workload.writers, injector.cluster.nodes
    batches = [
        writers.batch_of(injector.rng, mentions[at : at + REQUEST], reused) for at in range(0, len(mentions), REQUEST)
    ]
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(lambda node, batch: send(injector, node, batch), itertools.cycle(nodes), batches))
    await_due_epoch(injector)


def await_due_epoch(injector):
    due = injector.read("/v1/snapshots/latest")["epoch"] + 2
    injector.expect("they are resolved", lambda: injector.workload.readers.newest >= due)


def send(injector, node, batch):
    injector.expect("they are acknowledged", lambda: injector.workload.writers.send(node.url, batch)["status"] == 200)


def erase(injector, mention_id):
    erasers = injector.workload.erasers
    injector.expect(
        "the erasure is acknowledged", lambda: erasers.erase(injector.node_with("node").url, mention_id) == 200
    )
