"""Folders, several clients, filings and rejects."""

import base64
import gzip
import json
import os
import subprocess
import urllib.request
from dataclasses import replace
from pathlib import Path

import pytest
from coref import Client, NotFound
from feeding import entries, ids_of, person
from running import ENVIRONMENT, LAUNCHER, Service, coref


def filing(doc: str, *mentions: object, **fields: object) -> str:
    return json.dumps({"doc": doc, **fields, "mentions": mentions})


def answer(service: Service, path: str, body: bytes | None = None):
    request = urllib.request.Request(service.url + path, body, {"Authorization": f"Bearer {service.token}"})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


ANN, FIRM = {"type": "person", "name": "Ann Quill"}, {"type": "company", "name": "Quill Ltd"}


def test_clients_divide_a_folder_though_a_file_arrives_between_them(service: Service, client: Client, tmp_path: Path):
    (tmp_path / "day=1").mkdir()
    (tmp_path / "_SUCCESS").write_text("no mention")
    (tmp_path / "blank.ndjson").write_text("\n")
    for i in range(1, 5):
        (tmp_path / f"day=1/part-{i}.ndjson.gz").write_bytes(gzip.compress(filing(f"folder-{i}", ANN).encode()))

    first = service.run("ingest", tmp_path, "--part", 0, "--parts", 2, "--wait")
    (tmp_path / "another.ndjson").write_text("\n")
    second = service.run("ingest", tmp_path, "--part", 1, "--parts", 2, "--wait")

    assert first.stdout.startswith("2 mentions") and second.stdout.startswith("2 mentions")
    assert ids_of(client, "folder-") == [f"folder-{i}#1" for i in range(1, 5)]
    assert "own files" in service.run("ingest", tmp_path, "--base", "--part", 0, "--parts", 2, expect=2).stderr


@pytest.mark.parametrize("options", [["--source", "plain"], ["--source", "sorted", "--base"]])
def test_bad_lines_are_kept_once_and_the_rest_is_sent(service: Service, client: Client, tmp_path: Path, options):
    bad = [
        b'{"id":',
        b"\xff\xfd",
        person("long", context="x" * 3_000_000).encode(),
        person("late", revision=2**63 - 1).encode(),
        filing("half", ANN, {"type": "vessel", "name": "Ark"}).encode(),
        filing("wide", *[ANN] * 500, text="x" * 100_000).encode(),
    ]
    folder, rejects = tmp_path / "in", tmp_path / "bad.ndjson"
    (folder / "day=1").mkdir(parents=True)
    good = [person(f"n{i}").encode() for i in range(len(bad))]
    (folder / "day=1/a.ndjson").write_bytes(b"\n".join(line for pair in zip(bad, good, strict=True) for line in pair))
    (folder / "table.csv").write_text("id,type,name\nt1,person,Ann Lee\nt2,person,\n")
    assert "Nothing was stored" in service.run("ingest", folder, *options, expect=2).stderr

    done = service.run("ingest", folder, *options, "--rejects", rejects, "--wait")

    assert "7 mentions acknowledged.\n7 bad lines" in done.stdout
    assert ids_of(client, options[1]) == [f"{options[1]}:{id}" for id in ("n0", "n1", "n2", "n3", "n4", "n5", "t1")]
    kept = entries(rejects)
    assert [entry["line"] for entry in kept] == [1, 3, 5, 7, 9, 11, 3]
    causes = ["broken JSON", "UTF-8", "is over", "revision", "mention 2 of the filing", "too long", "name"]
    assert all(cause in entry["reason"] for cause, entry in zip(causes, kept, strict=True))
    assert (kept[0]["text"].encode(), base64.b64decode(kept[1]["base64"])) == (bad[0], bad[1])
    assert json.loads(kept[6]["text"]) == {"id": "t2", "type": "person", "name": ""}
    assert rejects.stat().st_mode & 0o077 == 0

    rejects.write_bytes(rejects.read_bytes()[:-20])  # As a crash leaves it.
    service.run("ingest", folder, *options, "--rejects", rejects)
    assert entries(rejects) == kept


def test_python_gives_the_ids_of_a_filing_the_source(client: Client):
    client.ingest([json.loads(filing("unprefixed", ANN))], source="crm", wait=True)
    assert client.mention("crm:unprefixed#1").mention.doc == "crm:unprefixed"
    with pytest.raises(NotFound):
        client.mention("unprefixed#1")


def test_rejects_never_go_into_another_kind_of_file(service: Service, tmp_path: Path):
    for name in "in", "other":
        (tmp_path / name).write_text(person("kept"))
        service.run("ingest", tmp_path / "in", "--rejects", tmp_path / name, expect=2)
        assert (tmp_path / name).read_text() == person("kept")


def test_a_filing_gives_the_same_mentions_by_request_ingest_and_resolve(
    service: Service, client: Client, tmp_path: Path
):
    own = ANN | {"id": "filed-own", "date": "2020-01-01", "attrs": {"postcode": 90210, "phone": ["1", "2"]}}
    file = tmp_path / "filings.ndjson"
    file.write_text(filing("filed", own, FIRM, date="2027-01-07", form="AP01") + "\n" + person("filed-m", mentions=[1]))
    assert answer(service, "/v1/mentions", file.read_bytes()) == {"acknowledged": 3}
    service.run("ingest", file, "--wait")  # A different body would be a conflict.
    coref("resolve", file, "--out", tmp_path / "out.tsv")

    resolved = sorted(line.split("\t")[0] for line in (tmp_path / "out.tsv").read_text().splitlines())
    assert ids_of(client, "filed") == resolved == ["filed#2", "filed-m", "filed-own"]
    shared = {"doc": "filed", "date": "2027-01-07", "_filing": {"form": "AP01"}}
    assert answer(service, "/v1/mentions/filed%232")["mention"] == shared | FIRM | {"id": "filed#2"}
    assert answer(service, "/v1/mentions/filed-own")["mention"] == shared | own | {
        "attrs": {"postcode": "90210", "phone": "1; 2"}
    }


def test_a_fetched_flat_mention_can_be_sent_again_or_corrected(client: Client):
    flat = ANN | {"id": "flat-again", "city": "Leeds", "shares": 12, "phone": ["0113 496 0001", "0113 496 0002"]}
    client.ingest([flat], wait=True)
    fetched = client.mention("flat-again").mention
    client.ingest([fetched], wait=True)

    fetched.attrs["city"] = "York"
    client.ingest([replace(fetched, revision=1)], wait=True)
    assert client.mention("flat-again").mention.attrs == fetched.attrs


def test_python_screens_each_mention_of_a_filing(client: Client):
    screened = client.match([{"doc": f"f{n}", "mentions": [ANN, FIRM] * 3} for n in range(200)], limit=1)
    assert [row.id for row in screened] == [f"f{n}#{place}" for n in range(200) for place in range(1, 7)]


def test_each_part_reads_its_files_as_one_client_of_the_folder_would(service: Service, client: Client, tmp_path: Path):
    (tmp_path / "_batch=7").mkdir()
    (tmp_path / "_batch=7/table.csv").write_text("id,name\nalike-0,Ann Quill\n")
    for n in 1, 2, 3:
        (tmp_path / f"{n}.ndjson").write_text(json.dumps(FIRM | {"id": f"alike-{n}"}))
    for part in range(3):
        service.run("ingest", tmp_path, "--type", "person", "--part", part, "--parts", 3, "--wait")

    assert [client.mention(f"alike-{n}").mention.type for n in range(4)] == ["person", *["company"] * 3]


def test_the_share_of_a_part_that_was_killed_before_it_sent_is_sent(service: Service, client: Client, tmp_path: Path):
    folder, rejects = tmp_path / "in", tmp_path / "pipe"
    folder.mkdir()
    for n in range(6):
        (folder / f"{n}.ndjson").write_text(person(f"orphan-{n}"))
    os.mkfifo(rejects)  # Opening it holds the part up after it has noted its share.
    command = [LAUNCHER, "ingest", folder, "--part", "1", "--parts", "7", "--rejects", rejects, "--url", service.url]
    environment = ENVIRONMENT | {"COREF_TOKEN": service.token}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as killed:
        assert "Part 1 has" in killed.stderr.readline()
        killed.kill()

    service.run("ingest", folder, "--part", 0, "--parts", 7, "--wait")

    assert ids_of(client, "orphan-") == [f"orphan-{n}" for n in range(6)]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (f"{person('a')}\r{person('b')}\r", "carriage return"),
        (f'{{"schema":{{}},"payload":{person("a")}}}', "Kafka Connect"),
        (f"\0\0\0\0\1{person('a')}", "schema registry"),
        ('{"op":"DEL","entity":{"id":"a"}}', "--format ftm"),
    ],
)
def test_a_wrapping_around_mentions_is_named(service: Service, tmp_path: Path, content: str, cause: str):
    (tmp_path / "in.ndjson").write_text(content)
    assert cause in service.run("ingest", tmp_path / "in.ndjson", expect=2).stderr


def test_the_profile_does_not_call_a_date_unused(service: Service, tmp_path: Path):
    (tmp_path / "in.csv").write_text("id,name,city,date\ndated,Ann Quill,Hull,2020-01-02\n")
    assert "not used" not in service.run("ingest", tmp_path / "in.csv", "--type", "person").stderr
