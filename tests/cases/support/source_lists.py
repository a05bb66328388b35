"""A source's list of people as a table, and what a service serves of it."""

import csv
import json

from harness import birth_date, ndjson, person_name, require, street_address
from recovery import settle


def rows(ids):
    return [
        {
            "id": str(it),
            "type": "person",
            "name": person_name(),
            "birth_date": birth_date(),
            "address": street_address(),
        }
        for it in ids
    ]


def table(path, lines):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(lines[0]))
        writer.writeheader()
        writer.writerows(lines)
    return path


def post(service, path, lines):
    """The JSON of the answer, which has to be a 200."""
    answer = service.request(path, ndjson(lines))
    require(answer.status == 200, f"{path} gave {answer.status}: {answer.body[:200]}")
    return json.loads(answer.body)


def served(service, source):
    """{id without the source's name: body}, once all that was acknowledged has settled."""
    settle(service)
    epoch = service.get("/v1/snapshots/latest")["epoch"]
    answer = service.request(f"/v1/snapshots/{epoch}/mentions", timeout=120)
    require(answer.status == 200, f"the mentions cannot be read: {answer.status}")
    bodies = map(json.loads, answer.body.splitlines())
    return {it["id"][len(source) + 1 :]: it for it in bodies if it["id"].startswith(f"{source}:")}
