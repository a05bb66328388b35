"""Sources and corrections, through the command and through the Python client alike."""

import io
import json
from collections.abc import Callable, Iterator
from datetime import date
from pathlib import Path
from urllib.request import Request, urlopen

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from coref import BadInput, Client, Conflict, File, Mention, NotFound, Refused, batch, frames, inputs, jar
from running import LAUNCHER, Service, coref

# Sends a table as CSV, and returns its source.
Send = Callable[..., str]


@pytest.fixture(autouse=True)
def built_jar(monkeypatch: pytest.MonkeyPatch, tmp_path_factory: pytest.TempPathFactory) -> None:
    jars = tmp_path_factory.mktemp("jars")
    for built in (
        *LAUNCHER.parent.glob("apps/cli/target/jars/*.jar"),
        *LAUNCHER.parent.glob("apps/spark/target/jars/hadoop-*"),
    ):
        (jars / built.name).symlink_to(built)
    monkeypatch.setattr(jar, "_JARS", jars)


@pytest.fixture(params=["command", "frame", "path"])
def send(request: pytest.FixtureRequest, service: Service, client: Client, tmp_path: Path) -> Send:
    def by_command(file: Path, source: str, wait: bool, taken: bool) -> None:
        options = ["--type", "person", "--source", source] + ["--wait"] * wait
        service.run("ingest", file, *options, expect=0 if taken else 2)

    def by_client(file: Path, source: str, wait: bool, taken: bool) -> None:
        rows = File(file, type="person")
        if request.param == "frame":
            rows = frames.mentions(pd.read_csv(file, dtype=str), type="person")
        if taken:
            client.ingest(rows, source=source, wait=wait)
        else:
            with pytest.raises((Refused, ValueError), match="Nothing was stored"):
                client.ingest(rows, source=source, wait=wait)

    def send(table: str, source: str, wait: bool = True, taken: bool = True) -> str:
        (tmp_path / "table.csv").write_text(table)
        source = f"{request.param}-{source}"
        (by_command if request.param == "command" else by_client)(tmp_path / "table.csv", source, wait, taken)
        return source

    return send


def test_two_registers_that_are_numbered_alike_keep_their_rows(send: Send, client: Client) -> None:
    directors, landlords = "id,name\n1,Ysanne Tolhurst\n", "id,name\n1,Gideon Marlbeck\n2,Petra Skellow\n"
    first = send(directors, "directors", wait=False)
    send(landlords, "directors", taken=False)
    second = send(landlords, "landlords")
    assert client.mention(f"{first}:1").mention.name == "Ysanne Tolhurst"
    assert client.mention(f"{second}:1").mention.name == "Gideon Marlbeck"


def test_the_later_load_wins_unless_a_row_was_revised(send: Send, client: Client) -> None:
    def cities(city: str) -> list[str]:
        source = send(f"id,name,city\n1,Orla Fenwright,{city}\n2,Tobit Garsdale,{city}\n", "moves")
        return [client.mention(f"{source}:{id}").mention.attrs["city"] for id in (1, 2)]

    assert cities("Bath") == ["Bath", "Bath"]
    assert cities("York") == ["York", "York"]
    send("id,name,city,revision\n2,Tobit Garsdale,Ely,1\n", "moves")
    assert cities("Bath") == ["Bath", "Ely"]


def test_the_filings_of_a_table_get_its_source(send: Send, client: Client) -> None:
    source = send("id,name,doc\n1,Edda Lumsden,7\n2,Fitz Arkle,unknown\n", "filings")
    assert [client.mention(f"{source}:{id}").mention.doc for id in (1, 2)] == [f"{source}:7", "unknown"]


def test_sources_may_share_their_filings(service: Service, client: Client, tmp_path: Path) -> None:
    (file := tmp_path / "table.csv").write_text("id,type,name,doc\n1,person,Hebe Stroud,common\n")
    service.run("ingest", file, "--source", "sharing-a", "--shared-docs")
    client.ingest(file, source="sharing-b", shared_docs=True)
    client.ingest(frames.mentions(pd.read_csv(file)), source="sharing-c", shared_docs=True, wait=True)
    assert {client.mention(f"sharing-{name}:1").mention.doc for name in "abc"} == {"common"}


def test_a_stranger_is_reported_in_every_run_until_the_ids_are_vouched_for(
    service: Service, client: Client, tmp_path: Path
) -> None:
    same = "id,type,name\nv1,person,Una Pell\nv2,person,Tam Orrin\n"
    (file := tmp_path / "table.csv").write_text(same + "v3,person,Zelda Marlbeck\n")
    client.ingest(file)
    file.write_text(same + "v3,person,Abel Skellow\n")
    for _ in range(2):
        service.run("ingest", file, "--wait", expect=1)
    with pytest.raises(Conflict, match="v3"):
        client.ingest(file, wait=True)
    assert client.mention("v3").mention.name == "Zelda Marlbeck"

    service.run("ingest", file, "--wait", "--shared-ids")
    assert client.mention("v3").mention.name == "Abel Skellow"
    file.write_text(same + "v3,person,Ivo Callow\n")
    client.ingest(file, shared_ids=True, wait=True)
    assert client.mention("v3").mention.name == "Ivo Callow"


def test_different_rows_of_one_id_are_refused(send: Send) -> None:
    send("id,name\n1,Nerys Callow\n1,Ivo Strand\n", "twice", taken=False)
    send("id,name\n1,Nerys Callow\n1,Nerys Callow\n", "twice")


def test_a_conflict_is_a_failure(service: Service, client: Client, tmp_path: Path) -> None:
    client.ingest([Mention("1", "person", "Wystan Lorrimer")], source="lines", wait=True)
    with pytest.raises(Conflict):
        client.ingest([Mention("lines:1", "person", "Xenia Lorrimer")], wait=True)
    (tmp_path / "lines").write_text(json.dumps({"id": "1", "type": "person", "name": "Yorick Lorrimer"}))
    assert "left out" in service.run("ingest", tmp_path / "lines", "--source", "lines", "--wait", expect=1).stderr


def test_the_conflict_of_another_client_is_no_failure(client: Client) -> None:
    def while_another_sends() -> Iterator[Mention]:
        client.ingest([Mention("rivals", "person", name) for name in ("Zelda Quarrie", "Yusuf Quarrie")])
        yield Mention("bystander", "person", "Aldous Penhallow")

    assert client.ingest(while_another_sends(), wait=True) == 1


def test_a_feed_sends_tables_only_under_its_source(service: Service, tmp_path: Path) -> None:
    service.run("user", "set", "crm-feed", "ingest")
    token = service.run("token", "create", "crm-feed", "--source", "bound").stdout.strip()

    def send(name: str, source: str, expect: int) -> str:
        (tmp_path / "t.csv").write_text(f"id,type,name\n1,person,{name}\n")
        options = ("--source", source, "--wait", "--url", service.url)
        return coref("ingest", tmp_path / "t.csv", *options, expect=expect, COREF_TOKEN=token).stderr

    send("Hesper Oakeshott", "bound", 0)
    assert "--source bound" in send("Hesper Oakeshott", "another", 1)
    assert "Hesper" not in send("Lucan Trevarrow", "bound", 2)


def test_a_feed_keeps_notes_only_under_its_source(service: Service) -> None:
    service.run("user", "set", "noting-feed", "ingest")
    east, west = (service.run("token", "create", "noting-feed", "--source", it).stdout.strip() for it in ("e", "../w"))

    def note(token: str, query: str = "") -> dict[str, str]:
        request = Request(f"{service.url}/v1/notes/topics{query}", b"", {"Authorization": f"Bearer {token}"})
        with urlopen(request) as answer:
            return json.load(answer)["notes"]

    values = {service.token: "any", east: "east", west: "west"}
    for token, value in values.items():
        note(token, f"?key=feed&value={value}&replace=true")
    assert [note(token) for token in values] == [{"feed": value} for value in values.values()]


def test_a_path_keeps_what_pandas_would_lose(client: Client, tmp_path: Path) -> None:
    born = pa.array([pd.Timestamp("1971-04-09", tz="Asia/Tokyo")] * 2, pa.timestamp("ns", "Asia/Tokyo"))
    rows = {"id": ["a", "b"], "type": ["person"] * 2, "name": ["Rin Asagiri"] * 2, "born": born}
    table = pa.table(rows | {"identifier": [110101197104090011, None]})
    pq.write_table(table, tmp_path / "t.parquet", use_deprecated_int96_timestamps=True)
    client.ingest(tmp_path / "t.parquet", source="tokyo", wait=True)
    assert client.mention("tokyo:a").mention.attrs == {"born": "1971-04-09", "identifier": "110101197104090011"}


@pytest.mark.parametrize("number", ["110101197104090011", "89441000301234567891234"])
def test_a_rounded_number_is_refused(number: str) -> None:
    frame = pd.read_csv(
        io.StringIO(f"id,name,identifier\na,Ann Lee,{number}\nb,Bo Day,\n"), dtype={"identifier": float}
    )
    with pytest.raises(ValueError, match="dtype=str"):
        list(frames.mentions(frame, type="person"))


def test_a_map_in_a_struct_is_read_as_the_commands_do() -> None:
    frame = pd.DataFrame([{"id": "a", "name": "Ann Lee", "fact": {"tags": [("a", "x"), ("b", "y")]}}])
    [mention] = frames.mentions(frame, type="person")
    assert mention.attrs == {"fact_tags": "a x; b y"}


def test_an_attribute_may_be_a_number_a_date_or_a_list(client: Client) -> None:
    attrs = {"year": 1971.0, "zip": np.int64(7), "born": date(1971, 4, 9), "phone": ["1", 2], "gone": float("nan")}
    client.ingest([Mention("typed", "person", "Anwen Thackray", attrs)], wait=True)
    assert client.mention("typed").mention.attrs == {"year": "1971", "zip": "7", "born": "1971-04-09", "phone": "1; 2"}


def test_a_frame_for_resolve_makes_the_same_mentions_by_column_as_by_row(tmp_path: Path) -> None:
    frame = pd.DataFrame(
        {
            "ID": [1.5, None, 1.5],
            "First": [" Ann ", None, "Émile\u00a0"],
            "Last Name": pd.Series(["Quill", "Lee ", None], dtype=object),
            "Type": pd.Categorical(["Person", "person", "company"]),
            "year": [1971.0, None, -0.0],
            "short": pd.Series([0.1, 0.1, None], dtype="float32"),
            "number": pd.array([2**60 + 1, None, -7], dtype="Int64"),
            "active": [True, False, True],
            "date": pd.to_datetime(["2020-01-02 00:00", None, "2021-03-04 05:06"]).tz_localize("Europe/Paris"),
            "phones": [["1", "2"], [], None],
            "mixed": [1, "one", 1.5],
            "revision": [0, 2, None],
            "#": ["a", "", None],
        }
    ).set_axis([9, 9, 2])

    def mentions(write, file: str) -> list[dict]:
        write(frame, None, {"name": ["First", "Last Name"]}, tmp_path)
        with inputs.lines_of(tmp_path / file, None) as lines:
            return [json.loads(line) for line in lines]

    assert not any(batch._is_nested(column) for _, column in frame.items())
    assert mentions(batch._write_columns, "0.parquet") == mentions(batch._write_mentions, "0.ndjson")
    for given in frame, frame.assign(attrs=[{"city": "Leeds"}, None, {}]):
        resolved = batch.resolve(given, columns={"name": ["First", "Last Name"]}, confidence_column="sure")
        assert resolved["entity"].nunique() == 3 and resolved["sure"].isna().all()


def test_a_bad_row_of_a_long_frame_is_named_by_its_position(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(batch, "_ROWS_A_FILE", 2)
    with pytest.raises(ValueError, match=r'^row 3: "name" is missing'):
        batch.resolve(pd.DataFrame({"name": ["Ann Quill", "Bo Lee", "Cy Hart", None, "Di Moss"]}), type="person")


def test_python_withdraws_mentions_until_they_are_sent_again(client: Client) -> None:
    rows = [{"id": str(row), "type": "person", "name": f"Ilse {name}"} for row, name in enumerate(["Ahl", "Berg"])]
    client.ingest(rows, source="leavers", wait=True)
    assert client.withdraw(pd.Series([0, 7]), source="leavers", wait=True) == 1
    with pytest.raises(NotFound):
        client.mention("leavers:0")
    assert client.mention("leavers:1").mention.name == "Ilse Berg"
    with pytest.raises(BadInput, match="index 1"):
        client.withdraw(["leavers:1", ""])
    client.ingest(rows, source="leavers", wait=True)
    assert client.mention("leavers:0").mention.name == "Ilse Ahl"


def test_a_search_and_a_screening_stay_within_sources(service: Service, client: Client, tmp_path: Path) -> None:
    def namesake(number: int) -> dict[str, object]:
        attrs = {"birth_date": f"{1900 + number % 100}-0{1 + number // 100}-15", "identifier": f"{7919 * number:08}"}
        return {"id": str(number), "type": "person", "name": "Wanda Quillfeather", "attrs": attrs}

    client.ingest(map(namesake, range(300)), source="crowd")
    client.ingest([namesake(7), namesake(400) | {"name": "Wanda Quilfeather"}], source="listed", wait=True)
    assert client.sources().items() >= {"crowd": 300, "listed": 2}.items()
    assert "listed\t2" in service.run("source", "list").stdout.splitlines()

    due = [{"crowd": 1, "listed": 1}, {"listed": 1}]
    assert [hit.sources for hit in client.search("Wanda Quillfeather", sources=["listed"], limit=2)] == due
    (screened,) = client.match([namesake(500)], sources="listed", limit=2)
    assert [match.entity.sources for match in screened.matches] == due
    printed = service.run("search", "Wanda Quillfeather", "--in", "listed").stdout
    assert printed.startswith("2 entities") and "sources: crowd 1, listed 1" in printed
    (tmp_path / "rows.ndjson").write_text(json.dumps(namesake(500)))
    service.run("match", tmp_path / "rows.ndjson", "--in", "listed", "--out", tmp_path / "hits.csv")
    assert list(pd.read_csv(tmp_path / "hits.csv")["sources"]) == ["crowd;listed", "listed"]

    with pytest.raises(BadInput, match="lsted"):
        client.match([namesake(500)], sources=["listed", "lsted"])
    with pytest.raises(BadInput):
        client.search("Wanda Quillfeather", sources=[])
