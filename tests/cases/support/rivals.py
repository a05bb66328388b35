"""Feeds and tables that send different people under the same ids, so that the order of arrival decides."""

import csv
import functools

from harness import birth_date, chance, person, person_name, require, street_address, wait_for
from recovery import command, settle
from upkeep import path_of


def somebody(mention_id):
    return person(mention_id, person_name(), birth_date=birth_date(), address=street_address())


def fillers(prefix, count):
    return [somebody(f"{prefix}-{n}") for n in range(count)]


@functools.cache
def regulars():
    """They are in every load, so that no table is refused as a whole."""
    return fillers("regular", 200)


@functools.cache
def rivals(mention_id):
    """Two people, each at two addresses."""
    people = [somebody(mention_id) for _ in range(2)]
    return people + [it | {"attrs": it["attrs"] | {"address": street_address()}} for it in people]


def send_rivals(service, ids, others, table=None):
    """Sends one of the rivals of each id, and the others: in that CSV file, or else as a feed."""
    mentions = [chance.choice(rivals(it)) for it in ids] + regulars() + others
    if table:
        with open(table, "w", newline="") as file:
            rows = [[it["id"], it["name"], *it["attrs"].values()] for it in mentions]
            csv.writer(file).writerows([["id", "name", "birth_date", "address"], *rows])
        command(service, "ingest", table, "--type", "person")
    else:
        service.ingest(mentions)
    settle(service)


def bodies(service, ids):
    return {it: (service.get(path_of(it)) or {}).get("mention") for it in ids}


def expire(service):
    """Waits until all snapshots so far have expired."""
    snapshot = f"/v1/snapshots/{settle(service)['epoch']}"
    service.ingest(fillers("last", 1))
    require(wait_for(lambda: service.request(snapshot).status == 410, 90), "no snapshot expired")
