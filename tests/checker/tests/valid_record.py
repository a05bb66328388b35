"""A small record in which every promise holds, with a name on each event so that tests can alter it."""

import json

from corefcheck.analysis.history import History
from corefcheck.record import Version

A = {"id": "a", "type": "person", "name": "Ana"}
B = {"id": "b", "type": "person", "name": "Anna"}
C = {"id": "c", "type": "company", "name": "Acme"}
A_REVISED = {**A, "revision": 1, "name": "Ana Ruiz"}
B_CONFLICTING = {**B, "name": "Hanna"}
REFUSED = {"id": "r", "type": "person", "name": "Rui"}


def ndjson(*mentions):
    return "".join(json.dumps(mention) + "\n" for mention in mentions)


class ValidRecord:
    """Epoch 1 holds a and b; epoch 2 also c; epoch 3 a revision of a, and a conflict over b.

    Each exchange takes half a second, and the next begins half a second later.
    """

    def __init__(self):
        self.events = {"run": {"event": "run", "prefix": "", "empty": True, "retention": 600, "seed": 0}}
        self.streams = {}
        self.now = 0
        self.snapshot("latest 0", 0, mentions=0, entities=0)
        self.write("write a b", A, B)
        self.snapshot("latest 0 again", 0, mentions=0, entities=0)
        self.snapshot("latest 1", 1, mentions=2, entities=1)
        self.mention("a in 1", 1, A, "e1")
        self.stream("assignments 1", "assignments", 1, "a\te1\nb\te1\n")
        self.write("write c", C)
        self.write("write refused", REFUSED, status=429)
        self.read("c not in 1", "mention", 1, status=404, id="c")
        self.read("2 not published", "snapshot", 1, status=404, pinned=2)
        self.snapshot("latest 2", 2, mentions=3, entities=2)
        self.snapshot("pinned 1", 1, mentions=2, entities=1, pinned=1)
        self.write("write changes", A_REVISED, B_CONFLICTING, A)
        self.mention("c in 2", 2, C, "e2")
        self.page("page 1", A, next="cursor")
        self.snapshot("latest 3", 3, mentions=3, entities=2, conflicts=1)
        self.page("page 2", B, next=None, pinned=2)
        self.read("backlog", "backlog", 3, body={"gateway": "g", "waiting": 0})
        self.mention("a in 3", 3, A_REVISED, "e1")
        found = [{"id": "e1", "type": "person", "size": 2, "score": 100}]
        self.read("search", "search", 3, id="a", query={"name": "Ana", "type": "person"}, body={"entities": found})
        conflict = {"id": "b", "revision": 0, "kept": Version.of(B), "rejected": Version.of(B_CONFLICTING)}
        self.read("conflicts", "conflicts", 3, listing="conflicts", body={"conflicts": [conflict], "next": None})
        self.stream("assignments 3", "assignments", 3, "a\te1\nb\te1\nc\te2\n")
        self.stream("mentions 3", "mentions", 3, ndjson(A_REVISED, B, C))
        self.events["verify"] = {
            "event": "verify",
            "epoch": 3,
            "exit": 0,
            "output": "",
            "snapshot": dict(self["latest 3"]["body"]),
        }
        self.events["last"] = {"event": "last", "epoch": 3}

    def __getitem__(self, name):
        return self.events[name]

    def history(self):
        return History(json.loads(json.dumps(list(self.events.values()))), lambda name: self.streams[name].encode())

    def write(self, name, *mentions, status=200):
        self.events[f"batch of {name}"] = {
            "event": "batch",
            "number": name,
            "versions": [Version.of(m) for m in mentions],
        }
        self.exchange(name, "ingest", status, batch=name, gateway="g", body={"acknowledged": len(mentions)})

    def snapshot(self, name, epoch, mentions, entities, conflicts=0, **notes):
        body = {
            "epoch": epoch,
            "mentions": mentions,
            "entities": entities,
            "score": 10 * mentions,
            "conflicts": conflicts,
        }
        self.read(name, "snapshot" if notes else "latest", epoch, body=body, **notes)

    def mention(self, name, epoch, mention, entity):
        self.read(
            name,
            "mention",
            epoch,
            id=mention["id"],
            body={"epoch": epoch, "mention": Version.of(mention), "entity": entity},
        )

    def page(self, name, mention, next, **notes):
        body = {"id": "e1", "size": 2, "mentions": [Version.of(mention)], "next": next}
        self.read(name, "entity", 2, id="e1", listing="pages", body=body, **notes)

    def stream(self, name, op, epoch, text):
        self.streams[name] = text
        self.read(name, op, epoch, pinned=epoch, listing=name, parts=1, stream=name)

    def feed(self, to, merges, splits=()):
        for op, changes in (("splits", splits), ("merges", merges)):
            self.read(op, op, to, listing=op, body={"from": 0, "to": to, "changes": changes, "next": None})

    def read(self, name, op, epoch, status=200, **fields):
        self.exchange(name, op, status, epoch=epoch, **fields)

    def exchange(self, name, op, status, **fields):
        self.now += 1
        if status >= 400:
            fields.update(content_type="application/problem+json", retry_after="1", body={"status": status})
        timing = {"start": self.now, "end": self.now + 0.5}
        self.events[name] = {
            "event": "exchange",
            "op": op,
            "node": "n1",
            "path": f"/{name}",
            "status": status,
            **timing,
            **fields,
        }


def decision(kind, one, other, status="held", in_force=True):
    return {"kind": kind, "mentions": [one, other], "status": status, "in_force": in_force}
