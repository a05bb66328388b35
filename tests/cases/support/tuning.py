"""What the cases on tunings share."""

import json

from harness import generate, parse_assignment, require, wait_for
from upkeep import call, catch_up


def load_and_answer(service, folder):
    """Loads a generated corpus, and returns the true answers to the service's questions."""
    service.ingest(generate(folder, 5000))
    truth = parse_assignment((folder / "generated" / "truth.tsv").read_bytes())
    asked = {it["id"]: it for _ in range(10) for it in service.get("/v1/questions")["questions"]}
    require(len(asked) >= 30, f"only {len(asked)} questions were drawn")
    return [
        {"question": question, "same": truth[it["first"][0]["id"]] == truth[it["second"][0]["id"]]}
        for question, it in list(asked.items())[:300]
    ]


def tune(service, **change):
    answer = call(service, "POST", "/v1/tuning", json.dumps(change))
    require(answer.status == 202, f"the tuning gave {answer.status}: {answer.body[:200]}")


def in_force(service):
    """The tuning, once the model has the wanted one."""

    def applied():
        now = service.get("/v1/tuning")
        return now and now["in_force"] == now["wanted"] and now["in_force"]

    tuning = require(wait_for(applied, 120), "the tuning did not take effect")
    require(catch_up(service), "the refit did not end")
    return tuning
