"""Schemathesis sends what the OpenAPI file allows, and what it does not. Every answer has to be one that the file
describes, which a 500 never is; and afterwards epochs still come, and verify.

The requests are the same in every run, unless COREF_FUZZ_EXAMPLES asks for that many random ones.
"""

import json
import os
from collections.abc import Iterator
from pathlib import Path

import pytest
import schemathesis
from coref import Client, Mention
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from running import ROOT, Service, coref, started
from schemathesis import Case, GenerationMode
from schemathesis.specs.openapi import checks

EXAMPLES = int(os.environ.get("COREF_FUZZ_EXAMPLES", 0))
SETTINGS = settings(
    max_examples=EXAMPLES or 20,
    derandomize=not EXAMPLES,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
CHECKS = [checks.status_code_conformance, checks.content_type_conformance, checks.response_schema_conformance]
KNOWN = [Mention(f"m{i}", "company" if i == 0 else "person", f"Ann {'Lee' if i % 2 else 'Day'}") for i in range(8)]

schema = schemathesis.openapi.from_path(ROOT / "service/server/src/main/resources/openapi.json")
schema.config.generation.update(modes=list(GenerationMode))


@schemathesis.serializer("application/x-ndjson")
def as_a_line(context: object, value: object) -> bytes:
    return value if isinstance(value, bytes) else json.dumps(value).encode()


@pytest.fixture(scope="module")
def service(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Service]:
    """One of its own, since this fills it with nonsense."""
    with started(tmp_path_factory.mktemp("fuzzed"), request.config.getoption("--nodes")) as running:
        Client(running.url, running.token, retry_for=300).ingest(KNOWN, wait=True)
        yield running


def send(case: Case, service: Service) -> None:
    if case.path.startswith("/v1/backups") and isinstance(case.body, dict):
        # A made-up target could be any folder or bucket. Nothing can be made below /dev/null.
        targets = [field for field in ("to", "from") if str(case.body.get(field)).startswith(("/", "s3:"))]
        case.body = case.body | dict.fromkeys(targets, "/dev/null/backup")
    response = case.call(base_url=service.url, headers={"Authorization": f"Bearer {service.token}"}, timeout=300)
    case.validate_response(response, checks=CHECKS)


@schema.parametrize()
@SETTINGS
def test_any_request_gets_a_documented_answer(case: Case, service: Service) -> None:
    send(case, service)


# A random id or text is refused at the door. These get further in.
ids = st.sampled_from([mention.id for mention in KNOWN])
scalars = st.none() | st.booleans() | st.integers() | st.floats() | st.text() | st.sampled_from(["Ann Lee", "person"])
words = st.sampled_from(["q0", "query", "type", "limit", "properties", "pid", "v", "id", "name", "type_strict"])
documents = st.recursive(scalars, lambda inner: st.lists(inner) | st.dictionaries(words, inner), max_leaves=8)
reconciliations = st.fixed_dictionaries(
    {"query": scalars},
    optional={
        "type": documents,
        "limit": scalars,
        "properties": documents | st.lists(st.fixed_dictionaries({"pid": scalars, "v": documents})),
    },
)


@given(st.data())
@settings(SETTINGS, max_examples=EXAMPLES or 100)
def test_so_does_a_request_about_things_that_exist(service: Service, data: st.DataObject) -> None:
    def operation(method: str, path: str, **parts: object) -> None:
        send(data.draw(schema[path][method].as_strategy(**parts)), service)

    pair = data.draw(st.lists(ids, min_size=2, max_size=2))
    ruling = {"kind": data.draw(st.sampled_from(["same", "different"])), "mentions": pair, "note": data.draw(st.text())}
    operation("POST", "/v1/decisions", body=ruling)
    operation("GET", "/v1/mentions/{id}/explanation", path_parameters={"id": pair[0]})
    operation("GET", "/v1/reconcile", query={"queries": json.dumps({"q0": data.draw(reconciliations | documents)})})
    revised = {"id": pair[0], "revision": data.draw(st.integers(0, 1000)), "name": data.draw(st.text(min_size=1))}
    operation("POST", "/v1/mentions", body=revised | {"type": data.draw(st.sampled_from(["person", "company"]))})
    # Random parameters are nearly always refused, so a random mention goes without them too.
    operation("POST", "/v1/mentions", query={}, body=revised | {"id": data.draw(st.text()), "type": "person"})


def test_afterwards_epochs_still_come_and_verify(service: Service, tmp_path: Path) -> None:
    client = Client(service.url, service.token, retry_for=300)
    client.ingest([Mention("last", "person", "Cy Young")], wait=True, timeout=600)
    assert client.snapshot().mentions > len(KNOWN) + 1, "no made-up mention got in"
    service.run("export", "--out", tmp_path)
    coref("verify", tmp_path)
