"""The Reconciliation Service API, through a client that knows nothing of coref."""

import json
from pathlib import Path

import pandas as pd
import requests
from reconciler import reconcile
from running import Service

NAMESAKES = {"elder": ("1948-02-11", "Penzance"), "younger": ("1983-10-27", "Thurso")}


def test_an_existing_client_tells_namesakes_apart_by_a_property(service: Service, tmp_path: Path) -> None:
    mentions = [
        {"id": f"{who}{i}", "type": "person", "name": "Ysolde Märchenwald", "attrs": {"birth_date": born, "city": city}}
        for who, (born, city) in NAMESAKES.items()
        for i in range(3)
    ]
    (tmp_path / "in.ndjson").write_text("".join(json.dumps(mention) + "\n" for mention in mentions))
    service.run("ingest", tmp_path / "in.ndjson", "--wait")
    token = service.run("token", "read").stdout.strip()
    endpoint = f"{service.url}/v1/reconcile?token={token}"

    rows = pd.DataFrame({"name": ["Ysolde Märchenwald", "MARCHENWALD, Ysolde"], "born": ["1983-10-27", "1948-02-11"]})
    found = reconcile(
        rows["name"], type_id="person", property_mapping={"birth_date": rows["born"]}, reconciliation_endpoint=endpoint
    )

    def entity_of(mention: str) -> str:
        headers = {"Authorization": f"Bearer {token}"}
        return str(requests.get(f"{service.url}/v1/mentions/{mention}", headers=headers).json()["entity"])

    assert list(found["id"]) == [entity_of("younger0"), entity_of("elder0")]
    assert list(found["match"]) == [True, True]
    assert set(found["type_id"]) == {"person"}

    manifest = requests.get(endpoint)
    assert manifest.headers["Access-Control-Allow-Origin"] == "*"
    assert manifest.json()["versions"] == ["0.2"]
    assert {"name", "identifierSpace", "schemaSpace"} <= manifest.json().keys()
    assert manifest.json()["view"]["url"].startswith(service.url)
    behind_tls = requests.get(endpoint, headers={"X-Forwarded-Proto": "https"})
    assert behind_tls.json()["view"]["url"].startswith("https://")
