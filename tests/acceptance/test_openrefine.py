"""The Reconciliation Service API, through the client in OpenRefine's own jars."""

import json
import subprocess
from pathlib import Path

import requests
from running import Service

OPENREFINE = Path(__file__).parent / "openrefine"
NAME = "Thessaly Brückenholt"
NAMESAKES = {
    "first": {"birth_date": "1948-02-11", "identifier": "40417735", "city": "Penzance"},
    "second": {"birth_date": "1983-10-27", "identifier": "71263980", "city": "Thurso"},
}

# The cells of a row as a project stores them, and whom it has to be matched to.
ROWS = [
    ([{"v": NAME}, {"v": "1983-10-27"}, None], "second"),
    ([{"v": "BRUCKENHOLT, Thessaly"}, {"v": "1948-02-11"}, None], "first"),
    ([{"v": NAME}, {"v": "1948-02-11T00:00:00Z", "t": "date"}, None], "first"),
    ([{"v": NAME}, None, {"v": 71263980}], "second"),
    ([{"v": NAME}, None, {"v": 40417735.0}], "first"),
    ([{"v": NAME}, {"v": "1978-02-11"}, None], None),
    ([{"v": NAME}, None, None], None),
    ([{"v": "Nobody & Sons + 100%"}, {"v": " "}, None], None),
]


def test_openrefine_matches_the_right_namesake_and_no_stranger(service: Service, tmp_path: Path) -> None:
    mentions = [
        {"id": f"refine-{who}{i}", "type": "person", "name": NAME, "attrs": attrs}
        for who, attrs in NAMESAKES.items()
        for i in range(3)
    ]
    (tmp_path / "in.ndjson").write_text("".join(json.dumps(mention) + "\n" for mention in mentions))
    service.run("ingest", tmp_path / "in.ndjson", "--wait")
    token = service.run("token", "read").stdout.strip()
    url = f"{service.url}/v1/reconcile?token={token}"
    headers = {"Authorization": f"Bearer {token}"}
    people = {
        requests.get(f"{service.url}/v1/mentions/refine-{who}0", headers=headers).json()["entity"]: who
        for who in NAMESAKES
    }
    rows = ROWS * 80  # OpenRefine fills its batches only in a long project.
    project = {
        "url": url,
        "manifest": requests.get(url).json(),
        "columns": ["name", "birth_date", "identifier"],
        "rows": [cells for cells, _ in rows],
    }

    command = ["java", "-cp", f"{OPENREFINE}/target/dependency/*", f"{OPENREFINE}/Reconcile.java"]
    outcome = json.loads(subprocess.check_output(command, input=json.dumps(project).encode()))

    recons = outcome["recons"]
    assert [guess["id"] for guess in outcome["types"]] == ["person"]
    assert {recon["j"] for recon in recons} == {"matched", "none"}
    assert [people[recon["m"]["id"]] if recon["j"] == "matched" else None for recon in recons] == [
        who for _, who in rows
    ]
    assert {candidate["id"] for candidate in recons[-2]["c"]} == people.keys()
