"""The commands, as processes: what they read, print and exit with."""

import base64
import json
import os
import subprocess
import threading
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from coref import Client, Mention, Refused, batch, frames
from running import ENVIRONMENT, LAUNCHER, Service, coref, started


def shell(service: Service, script: str, **environment: str) -> subprocess.CompletedProcess[str]:
    variables = ENVIRONMENT | {"coref": str(LAUNCHER), "COREF_URL": service.url, "COREF_TOKEN": service.token}
    return subprocess.run(["bash", "-c", script], env=variables | environment, capture_output=True, encoding="utf-8")


def test_labels_and_scores_with_gaps(tmp_path: Path) -> None:
    ours, labels = tmp_path / "ours.tsv", tmp_path / "labels.parquet"
    ours.write_text("a\tx\nb\tx\nc\ty\nd\ty\n")

    def evaluate(expect: int = 0, **columns: object) -> subprocess.CompletedProcess[str]:
        pd.DataFrame(columns).to_parquet(labels)
        return coref("evaluate", "--labels", labels, ours, "--json", expect=expect)

    ids = list("abcd")
    assert evaluate(id=ids, entity=[1, 1, 1, None]).stdout == evaluate(id=ids, entity=["1", "1", "1", ""]).stdout
    for same in [True, None], [1, None]:
        assert json.loads(evaluate(first_id=["a", "a"], second_id=["b", "c"], same=same).stdout)["pairs"] == 1
    refusal = evaluate(2, id=ids, entity=[2**60, 2**60 + 1, 1, None]).stderr
    assert "lost digits" in refusal and "--ignore" not in refusal

    ours.write_text("a\tx\nb\ty\n")
    assert set(json.loads(coref("evaluate", ours, ours, "--json").stdout)["pairwise"].values()) == {None}


def test_a_later_file_of_the_same_name_displaces_no_row(service: Service, tmp_path: Path) -> None:
    table, options = tmp_path / "daily.csv", ("--type", "person", "--number-rows")
    table.write_text("name\nOdalys Verrane\n")
    service.run("ingest", table, *options)
    service.run("ingest", table, *options)
    table.write_text("name\nBrannoch Tilvey\n")
    assert "--source" in service.run("ingest", table, *options, expect=2).stderr
    assert "--source" in service.run("ingest", table, *options, "--no-check", expect=2).stderr
    service.run("ingest", table, *options, "--source", "tomorrow", "--no-check", "--wait")
    assert service.status_of("/v1/mentions/tomorrow:2") == 200


def test_the_ids_of_two_tables_are_compared_also_without_the_check(service: Service, tmp_path: Path) -> None:
    tables = [tmp_path / "Odalys.csv", tmp_path / "Brannoch.csv"]
    for table in tables:
        table.write_text(f"id,type,name\nunchecked,person,{table.stem}\n")
    assert "--id-prefix" in service.run("ingest", *tables, "--no-check", expect=2).stderr


def test_a_row_has_its_true_line_after_long_values_that_span_lines(service: Service, tmp_path: Path) -> None:
    table, options = tmp_path / "spans.csv", ("--type", "person", "--number-rows")
    value = "x" + "\r\n" * 3000 + "xx" + "\r\n" * 3000 + "x"
    table.write_bytes(f'name,context\r\nIlse Varrow,"x{value}"\r\nTam Orrin,"{value}"\r\nUna Pell,\r\n'.encode())
    coref("resolve", table, *options, "--out", tmp_path / "out.tsv")
    ids = {line.split("\t")[0] for line in (tmp_path / "out.tsv").read_text().splitlines()}
    assert ids == {"spans.csv:2", "spans.csv:6003", "spans.csv:12004"}
    service.run("ingest", table, *options, "--no-check", "--wait")
    assert service.status_of("/v1/mentions/spans.csv:12004") == 200


def test_a_revision_does_not_let_another_row_take_a_number(service: Service, tmp_path: Path) -> None:
    table, options = tmp_path / "revised.csv", ("--type", "person", "--number-rows")
    table.write_text("name,city,revision\nOdalys Verrane,York,1\n")
    service.run("ingest", table, *options)
    table.write_text("name,city,revision\nOdalys Verrane,Hull,2\n")
    service.run("ingest", table, *options)
    table.write_text("name,city,revision\nBrannoch Tilvey,Hull,3\n")
    assert "--source" in service.run("ingest", table, *options, expect=2).stderr


def test_rare_values_are_the_same_text_as_from_a_frame(service: Service, client: Client, tmp_path: Path) -> None:
    tags = pa.array([[("k", "v"), ("k", "w")]], pa.map_(pa.string(), pa.string()))
    row = {"id": ["rare"], "type": ["person"], "name": ["Ysolde Brack"], "huge": [2e23], "tiny": [Decimal("1E-10")]}
    pq.write_table(pa.table(row | {"tags": tags}), tmp_path / "rare.parquet")
    service.run("ingest", tmp_path / "rare.parquet", "--wait")
    [mention] = frames.mentions(pd.read_parquet(tmp_path / "rare.parquet"))
    assert client.mention("rare").mention.attrs == mention.attrs
    assert mention.attrs == {"huge": "2" + "0" * 23, "tiny": "0.0000000001", "k": "v; w"}


def test_nested_times_and_half_floats_are_the_same_text_as_from_a_frame(
    service: Service, client: Client, tmp_path: Path
) -> None:
    born, filed = pd.Timestamp("1971-04-09"), pd.Timestamp("2026-01-05T14:30")
    plain, zoned = pa.timestamp("us"), pa.timestamp("us", "America/New_York")
    life = pa.struct([("birth", pa.struct([("date", plain)])), ("filing", pa.struct([("date", zoned)]))])
    columns = {
        "life": pa.array([{"birth": {"date": born}, "filing": {"date": filed}}], life),
        "seen": pa.array([[born, filed]], pa.list_(plain)),
        "year": pd.Series([1971], dtype="float16"),
        "missing": pa.array(pd.Series([float("nan")], dtype="float16").to_numpy()),
        "scores": pa.ListArray.from_arrays([0, 1], pa.array(pd.Series([0.1], dtype="float16"))),
    }
    row = {"id": ["neighbours"], "type": ["person"], "name": ["Isaura Pell"]}
    pq.write_table(pa.table(row | columns), tmp_path / "nested.parquet")
    service.run("ingest", tmp_path / "nested.parquet", "--wait")
    [mention] = frames.mentions(pd.read_parquet(tmp_path / "nested.parquet"))
    assert client.mention("neighbours").mention.attrs == mention.attrs
    assert mention.attrs == {
        "life_birth": "1971-04-09",
        "life_filing": "2026-01-05T09:30:00-05:00",
        "seen": "1971-04-09; 2026-01-05T14:30:00Z",
        "year": "1971",
        "scores": "0.0999755859375",
    }


def test_an_earlier_file_is_found_though_it_began_with_a_gap(service: Service, tmp_path: Path) -> None:
    table, options = tmp_path / "gap.csv", ("--type", "person", "--number-rows")
    table.write_text("name\n" + "\n" * 100 + "Ottoline Farraday\n" * 20)
    service.run("ingest", table, *options)
    table.write_text("name\n" + "Peregrine Holloway\n" * 120)
    assert "--source" in service.run("ingest", table, *options, expect=2).stderr


def test_rows_under_erased_ids_are_not_dropped_in_silence(service: Service, tmp_path: Path) -> None:
    table, options = tmp_path / "wrong.csv", ("--type", "person", "--number-rows", "--wait")
    table.write_text("name\nCorvina Ashgrove\nLeopold Winterby\n")
    service.run("ingest", table, *options)
    service.run("erase", "wrong.csv:2", "--wait")
    assert "1 of its rows" in service.run("ingest", table, *options).stderr
    table.write_text("name\nHesper Quennell\n")
    assert "--source" in service.run("ingest", table, *options, expect=2).stderr


def test_too_high_a_revision_is_found_before_anything_is_sent(service: Service, tmp_path: Path) -> None:
    (tmp_path / "high.ndjson").write_text(json.dumps({"id": "h", "type": "person", "name": "A", "revision": 2**63 - 1}))
    assert "Nothing was stored" in service.run("ingest", tmp_path / "high.ndjson", expect=2).stderr


def test_an_ambiguous_option_is_refused(service: Service, tmp_path: Path) -> None:
    service.run("search", "Ann Lee", "--attr", "city=York", "--attr", "city=Hull", expect=2)
    (tmp_path / "t.csv").write_text("id,type,name,pay,pay\n1,person,Ann Lee,1,2\n")
    assert "twice" in service.run("ingest", tmp_path / "t.csv", "--map", "a=pay", "--map", "a=id", expect=2).stderr
    assert "2 columns" in service.run("ingest", tmp_path / "t.csv", "--ignore", "pay", expect=2).stderr


def test_an_output_that_is_appended_to_keeps_its_lines(service: Service, tmp_path: Path) -> None:
    (tmp_path / "t.csv").write_text("id,type,name\n1,person,Ann Lee\n")
    (tmp_path / "all").write_text("earlier\n")
    assert shell(service, f"cd {tmp_path} && $coref resolve t.csv --out /dev/stdout >> all").returncode == 0
    assert (tmp_path / "all").read_text().startswith("earlier\n1\t")


def test_a_dead_link_in_a_folder_is_refused(tmp_path: Path) -> None:
    (folder := tmp_path / "in").mkdir()
    (folder / "a.csv").write_text("id,type,name\n1,person,Ann Lee\n")
    (folder / "b.csv").symlink_to(tmp_path / "unmounted.csv")
    for how in [folder], [folder, "--spark", "local[1]"], [folder / "*.csv", "--spark", "local[1]"]:
        assert "b.csv" in coref("resolve", *how, "--out", tmp_path / "out.tsv", expect=2).stderr


def test_a_glob_is_hadoop_s(tmp_path: Path) -> None:
    (tmp_path / "2025/12").mkdir(parents=True)
    (tmp_path / "2025/12/a.csv").write_text("id,type,name\n1,person,Ann Lee\n")
    coref("resolve", f"{tmp_path}/{{2025/12,2026/01}}/*.csv", "--out", tmp_path / "out.tsv", "--spark", "local[1]")


def test_a_glob_passes_over_hidden_names_unless_it_spells_them_and_takes_colons(tmp_path: Path) -> None:
    wanted = ["day/at 12:30.csv", "12:00/a.csv", "_named/a.csv"]
    for name in [*wanted, ".snapshot/a.csv", "_temporary/a.csv", "day/_a.csv"]:
        (tmp_path / ".in" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / ".in" / name).write_text(f"id,type,name\n{name},person,Ann Lee\n")
    command = [LAUNCHER, "resolve", ".in/{*,d*,_named}/*.csv", "--out", "out:1.tsv", "--spark", "local[1]"]
    subprocess.run(command, cwd=tmp_path, env=ENVIRONMENT, check=True)
    assert sorted(line.split("\t")[0] for line in (tmp_path / "out:1.tsv").read_text().splitlines()) == sorted(wanted)


def test_the_smallest_numbers_have_the_same_digits_for_the_command_and_for_python(
    service: Service, client: Client, tmp_path: Path
) -> None:
    frame = pd.DataFrame({"id": [f"tiny {i}" for i in range(1, 31)], "type": "company", "name": "Least Ltd"})
    frame["double"] = [i * 5e-324 for i in range(1, 31)]
    frame["float"] = pd.Series([i * 2.0**-149 for i in range(1, 31)], dtype="float32")
    frame.to_parquet(tmp_path / "tiny.parquet")
    service.run("ingest", tmp_path / "tiny.parquet", "--wait")
    for mention in frames.mentions(frame):
        assert client.mention(mention.id).mention.attrs == mention.attrs


def test_an_export_to_a_table_that_is_told_to_stop_leaves_nothing(tmp_path: Path) -> None:
    asked, stopped = threading.Event(), threading.Event()

    class Stalling(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path.startswith("/v1/snapshots/latest"):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(b'{"epoch": 1, "mentions": 1}')
            else:
                asked.set()
                stopped.wait()

    with HTTPServer(("127.0.0.1", 0), Stalling) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        variables = ENVIRONMENT | {"COREF_URL": f"http://127.0.0.1:{server.server_port}", "COREF_TOKEN": "token"}
        with subprocess.Popen([LAUNCHER, "export", "--out", tmp_path / "all.parquet"], env=variables) as export:
            began = asked.wait(300) and os.listdir(tmp_path)
            export.terminate()
        stopped.set()
        server.shutdown()
    assert began and os.listdir(tmp_path) == []


def test_resolving_a_frame_can_take_its_column_id_for_an_attribute(tmp_path: Path) -> None:
    frame = pd.DataFrame({"ID": ["07", "07"], "name": "Ann Lee"})
    batch._write_mentions(frame, "person", {"identifier": "id"}, tmp_path)
    rows = [json.loads(line) for line in (tmp_path / "0.ndjson").read_text().splitlines()]
    assert [(row["id"], row["attrs"]) for row in rows] == [(id, {"identifier": "07"}) for id in "01"]


def test_a_date_keeps_its_day_in_a_zone_that_java_takes_for_another(
    service: Service, client: Client, tmp_path: Path
) -> None:
    born = pa.array([pd.Timestamp("1962-07-08T22:00Z")], pa.timestamp("us", "Europe/Oslo"))
    pq.write_table(pa.table({"id": ["oslo"], "name": ["Kari Nordmann"], "born": born}), tmp_path / "t.parquet")
    service.run("ingest", tmp_path / "t.parquet", "--type", "person", "--wait")
    assert client.mention("oslo").mention.attrs == {"born": "1962-07-09"}


def test_a_long_key_hides_no_entity(service: Service, client: Client) -> None:
    client.ingest([Mention("long key", "person", "Zenobia Thrupp", {"王" * 20_000: "x"})], wait=True)
    service.run("search", "Zenobia Thrupp")


def test_a_search_prints_one_epoch() -> None:
    class Moving(BaseHTTPRequestHandler):
        epoch = 1

        def do_GET(self) -> None:
            searching = self.path.startswith("/v1/search")
            Moving.epoch = Moving.epoch if searching else 2
            found = [{"id": "e1"}] if Moving.epoch == 1 else []
            answer = {"entities": found} if searching else {"id": "e1", "name": "John Smith", "mentions": []}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer | {"epoch": Moving.epoch}).encode())

    with HTTPServer(("127.0.0.1", 0), Moving) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        printed = Service(f"http://127.0.0.1:{server.server_port}", "token").run("search", "Maria Okafor").stdout
        server.shutdown()
    assert "in epoch 2" in printed and "John Smith" not in printed


@pytest.mark.parametrize("page", [b"<p>Back soon", b'{"id": 7, "status": "maintenance"}'])
def test_a_maintenance_page_confirms_nothing(page: bytes) -> None:
    class Page(BaseHTTPRequestHandler):
        def do_DELETE(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(page)

        do_POST = do_DELETE

    with HTTPServer(("127.0.0.1", 0), Page) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        for words in ("erase m1", "purge", "token revoke read", "user remove eve"):
            Service(url, "token").run(*words.split(), expect=1)
        client = Client(url, "token")
        for change in (client.erase, client.revoke, client.revoke_token, client.remove_user, lambda _: client.purge()):
            with pytest.raises(Refused):
                change("x")
        server.shutdown()


def test_a_maintenance_page_is_no_empty_answer() -> None:
    class Page(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"message": "We will be back soon."}')

    with HTTPServer(("127.0.0.1", 0), Page) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for words in ("audit", "user list", "quarantine", "search Ann Lee"):
            Service(f"http://127.0.0.1:{server.server_port}", "token").run(*words.split(), expect=1)
        server.shutdown()


def test_search_prints_the_numbers_of_a_mention_as_they_are(tmp_path: Path) -> None:
    line = '{"id":"%s","type":"person","name":"%s","sum":%s}\n'
    (tmp_path / "in.ndjson").write_text(
        line % ("sum-1", "Ottoline Vasquez", "1234567890123456.78") + line % ("sum-2", "Perpetua Okoro", "1e9999999999")
    )
    with started(tmp_path / "data", 0) as service:
        service.run("ingest", tmp_path / "in.ndjson", "--wait")
        assert "1234567890123456.78" in service.run("search", "Ottoline", "Vasquez", "--json").stdout
        assert "sum-2" in service.run("search", "Perpetua", "Okoro", "--json").stdout


def test_an_output_that_ends_in_a_slash_needs_spark(tmp_path: Path) -> None:
    (tmp_path / "in.csv").write_text("id,type,name\n1,person,Ann Lee\n")
    coref("resolve", tmp_path / "in.csv", "--out", f"{tmp_path}/out.parquet/", expect=2)


def test_spark_passes_over_no_file_for_its_name(tmp_path: Path) -> None:
    (folder := tmp_path / "in").mkdir()
    (folder / "leeds.csv").write_text("id,type,name\n1,person,Ann Lee\n")
    (folder / "Z\udcfcrich.csv").write_text("id,type,name\n2,person,Bo Day\n")
    job = coref("resolve", folder, "--out", tmp_path / "out.tsv", "--spark", "local[1]", expect=2)
    assert "only 1 of its 2 files" in job.stderr


def test_spark_steps_out_of_a_link_as_the_system_does(tmp_path: Path) -> None:
    (tmp_path / "real/day").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "real/day")
    (tmp_path / "real/in.csv").write_text("id,type,name\n1,person,Ann Lee\n")
    coref("resolve", f"{tmp_path}/link/../in.csv", "--out", f"{tmp_path}/link/../out.tsv", "--spark", "local[1]")
    assert (tmp_path / "real/out.tsv").exists()


def test_the_driver_runs_here_whatever_spark_s_defaults_are(tmp_path: Path) -> None:
    (submit := tmp_path / "bin/spark-submit").parent.mkdir()
    submit.write_text('#!/bin/sh\necho "$@"')
    submit.chmod(0o755)
    job = ("resolve", "in.csv", "--out", tmp_path / "out.tsv", "--spark", "local")
    assert "--deploy-mode client" in coref(*job, SPARK_HOME=str(tmp_path)).stdout
    coref(*job, "--conf", "spark.submit.deployMode=cluster", expect=2, SPARK_HOME=str(tmp_path))


def test_a_truth_that_is_not_utf_8_is_refused(tmp_path: Path) -> None:
    (tmp_path / "truth.tsv").write_bytes("a\tMüller\nb\tMöller\n".encode("cp1252"))
    assert "UTF-8" in coref("evaluate", tmp_path / "truth.tsv", tmp_path / "truth.tsv", expect=2).stderr


def test_numbered_frames_need_a_prefix_of_their_own(client: Client) -> None:
    def send(name: str) -> None:
        client.ingest(frames.mentions(pd.DataFrame({"name": [name]}), type="person", number_rows=True, id_prefix="re"))

    with pytest.raises(ValueError, match="id_prefix"):
        frames.mentions(pd.DataFrame({"name": ["A"]}), type="person", number_rows=True)
    send("Ambrose Kettering")
    with pytest.raises(Refused, match="source"):
        send("Balthazar Noakes")


def test_a_pipe_is_checked_before_anything_is_sent(service: Service) -> None:
    assert shell(service, "$coref ingest <(true)").returncode == 2
    bad = shell(service, """$coref ingest <(echo '{"id":"piped"}')""")
    assert bad.returncode == 2 and "Nothing was stored" in bad.stderr


def test_names_survive_a_locale_that_is_not_installed(service: Service, client: Client) -> None:
    client.ingest([{"id": "akt-ü2", "type": "person", "name": "Ипполит Жаворонков"}], wait=True)
    found = shell(service, "$coref search 'Ипполит Жаворонков' --json", LC_ALL="", LANG="en_ZZ.UTF-8")
    assert json.loads(found.stdout)["mentions"][0]["id"] == "akt-ü2"


def test_a_result_that_cannot_be_written_is_a_failure(service: Service) -> None:
    assert shell(service, "$coref status --json >/dev/full").returncode == 1


def test_a_request_that_the_service_calls_bad_is_bad_usage(service: Service) -> None:
    service.run("user", "set", "ana", "bogus", expect=2)


def test_a_feed_cannot_steer_the_terminal(tmp_path: Path) -> None:
    (tmp_path / "feed.ndjson").write_text(r'{"id":"a","\u001b]52\u0007":1,"\u001b]52\u0007":2}')
    said = coref("resolve", tmp_path / "feed.ndjson", "--out", tmp_path / "out.tsv", expect=2).stderr
    assert r"\u001b]52" in said and "\x1b" not in said


def test_a_frame_and_its_parquet_give_the_same_mentions(service: Service, tmp_path: Path) -> None:
    frame = pd.DataFrame(
        {
            "id": ["nested"],
            "type": ["person"],
            "name": [{"first": "Ysolde", "last": "Marchbanks"}],
            "attrs": [{"city": "Leeds", "phone": None}],
            "work": [{"city": "York", "identifier": "SC1"}],
            "birth_date": pd.to_datetime(["1971-04-09"]).tz_localize("Europe/Berlin"),
            "#": [b"7"],
        }
    )
    expected = {"city": "Leeds", "work_city": "York", "work_identifier": "SC1", "birth_date": "1971-04-09", "#": "7"}
    [mention] = frames.mentions(frame)
    assert (mention.name, mention.attrs) == ("Ysolde Marchbanks", expected)

    frame.assign(raw=[b"\xff"]).to_parquet(tmp_path / "t.parquet")
    assert '"raw" cannot be read as text' in service.run("ingest", tmp_path / "t.parquet", expect=2).stderr
    service.run("ingest", tmp_path / "t.parquet", "--ignore", "raw", "--wait")
    [stored] = json.loads(service.run("search", "Ysolde Marchbanks", "--json").stdout)["mentions"]
    assert stored["attrs"] == expected


def test_plain_values_of_a_frame_and_of_its_parquet_are_the_same_text(service: Service, tmp_path: Path) -> None:
    instant = pd.Timestamp("2020-01-02 03:04:05.120")
    row = {"id": "plain values", "type": "person", "name": "Evander Quillfeather", "active": True, "small": 1e-7}
    row |= {"share": 0.1, "at": instant, "utc": instant.tz_localize("UTC"), "local": instant.tz_localize("Asia/Tokyo")}
    row |= {"hour": instant.time(), "items": [" p ", "q"], "parts": {"part": " v "}, "spaced": " x\xa0"}
    frame = pd.DataFrame([row]).astype({"share": "float32"})
    frame.assign(born=pd.Period("1971-04"), term=pd.Timedelta(days=1)).to_parquet(tmp_path / "t.parquet")
    for refused, ignored in ("born", "term"), ("term", "born"):
        said = service.run("ingest", tmp_path / "t.parquet", "--ignore", ignored, expect=2).stderr
        assert f'"{refused}" cannot be read as text' in said
    service.run("ingest", tmp_path / "t.parquet", "--ignore", "born,term", "--wait")
    [stored] = json.loads(service.run("search", row["name"], "--json").stdout)["mentions"]
    [mention] = frames.mentions(frame)
    assert stored["attrs"] == mention.attrs and mention.attrs["hour"] == "03:04:05.12"


def test_parquet_of_fastparquet_and_of_polars(service: Service, client: Client, tmp_path: Path) -> None:
    def write(column: str, values: pa.Array, metadata: dict[str, str]) -> Path:
        table = pa.table({"id": ["far " + column], "type": ["person"], "name": ["Isaura Fenwick"], column: values})
        with pq.ParquetWriter(tmp_path / f"{column}.parquet", table.schema, store_schema=False) as writer:
            writer.write_table(table)
            writer.add_key_value_metadata(metadata)
        return tmp_path / f"{column}.parquet"

    born = pa.array([pd.Timestamp("1971-04-08T23:00Z")], pa.timestamp("us", "UTC"))
    described = {"columns": [{"field_name": "born", "metadata": {"timezone": "Europe/Berlin"}}]}
    service.run("ingest", write("born", born, {"pandas": json.dumps(described)}), "--wait")
    assert client.mention("far born").mention.attrs == {"born": "1971-04-09"}

    described = {"columns": [{"field_name": "seen", "metadata": {"timezone": "EST"}}]}
    service.run("ingest", write("seen", born, {"pandas": json.dumps(described)}), "--ignore", "seen")

    # Arrow's own library has no integer of 128 bits, so its width is put into the schema by hand.
    head, _, tail = pa.schema([("wide", pa.int64())]).serialize().to_pybytes().rpartition(b"\x40\0\0\0")
    schema = base64.b64encode(head + b"\x80\0\0\0" + tail).decode()
    wide = write("wide", pa.array([b"CBA".ljust(16, b"\0")], pa.binary(16)), {"ARROW:schema": schema})
    assert '"wide" cannot be read as text' in service.run("ingest", wide, expect=2).stderr


def test_a_month_or_a_year_of_numpy_gets_no_day() -> None:
    born = [np.datetime64("1971"), np.datetime64("1971-04"), np.datetime64("1971-04-09")]
    [mention] = frames.mentions(pd.DataFrame([{"id": "a", "type": "person", "name": "Ann Lee", "born": born}]))
    assert mention.attrs == {"born": "1971; 1971-04; 1971-04-09"}


@pytest.mark.parametrize("id", [True, 1.5, pd.Timestamp("1971-04-09", tz="Europe/Berlin")])
def test_an_id_that_has_several_spellings_is_refused(service: Service, tmp_path: Path, id: object) -> None:
    frame = pd.DataFrame({"type": "person", "name": "Ottoline Marsh", "id": [id]})
    frame.to_parquet(tmp_path / "ids.parquet")
    assert "an id has to be text" in service.run("ingest", tmp_path / "ids.parquet", expect=2).stderr
    with pytest.raises(ValueError, match="An id has to be text"):
        list(frames.mentions(frame))


def test_a_day_without_a_midnight_is_the_same_from_a_frame(service: Service, client: Client, tmp_path: Path) -> None:
    day = pd.DatetimeIndex(["2018-11-04 01:00"], tz="America/Sao_Paulo")
    frame = pd.DataFrame({"type": "person", "name": "Iracema Veloso", "id": "skipped midnight", "born": day})
    frame.to_parquet(tmp_path / "skipped.parquet")
    service.run("ingest", tmp_path / "skipped.parquet", "--wait")
    [mention] = frames.mentions(frame)
    assert client.mention(mention.id).mention.attrs == mention.attrs == {"born": "2018-11-04"}


def test_parquet_is_read_in_each_of_its_compressions(service: Service, client: Client, tmp_path: Path) -> None:
    codecs, context = ["none", "snappy", "gzip", "brotli", "lz4", "zstd"], "the information of the government " * 999
    for codec in codecs:
        table = pa.table({"id": [codec], "name": ["Tobiah Pressley"], "context": [context.strip()]})
        pq.write_table(table, tmp_path / f"{codec}.parquet", compression=codec)
    service.run("ingest", *tmp_path.glob("*.parquet"), "--type", "person", "--wait")
    assert {client.mention(codec).mention.context for codec in codecs} == {context.strip()}


def test_parquet_is_read_past_an_empty_page(service: Service, client: Client, tmp_path: Path) -> None:
    for version in ("1.0", "2.0"):
        ids, partners = [f"paged-{version}-{n}" for n in range(4)], [["Ada"], ["Bo"], ["Cy"], ["Di"]]
        table = pa.table({"id": ids, "name": ["Tobiah Pageworth"] * 4, "partners": partners})
        file = tmp_path / f"{version}.parquet"
        # Arrow then writes an empty page before the last list.
        pq.write_table(table, file, data_page_version=version, data_page_size=1, write_batch_size=1)
        service.run("ingest", file, "--type", "person", "--wait")
        assert [[client.mention(id).mention.attrs["partners"]] for id in ids] == partners


def test_purge_says_that_it_cannot_wait_for_a_service_of_an_older_version() -> None:
    class Older(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            answer = {"erasures_pending": 2} if self.command == "GET" else {"status": "requested"}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        do_POST = do_GET

    with HTTPServer(("127.0.0.1", 0), Older) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        refused = Service(f"http://127.0.0.1:{server.server_port}", "token").run("purge", "--wait", expect=1)
        server.shutdown()
    assert "older version" in refused.stderr


def test_purge_waits_until_its_request_is_taken() -> None:
    taken = [0, 0, 1]

    class Busy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            answer: dict[str, object] = {"status": "requested"}
            if self.command == "GET":
                purge = {"requests": 1, "requests_taken": taken.pop(0), "erasures_wanted": 0, "erasures_purged": 0}
                answer = {"erasures_pending": 0, "purge": purge}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        do_POST = do_GET

    with HTTPServer(("127.0.0.1", 0), Busy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        Service(f"http://127.0.0.1:{server.server_port}", "token").run("purge", "--wait")
        server.shutdown()
    assert not taken


def test_slices_have_to_be_of_one_epoch(service: Service, client: Client, tmp_path: Path) -> None:
    service.run("export", "--part", 0, "--parts", 2, "--out", tmp_path / "0", expect=2)
    for part in (0, 1):
        epoch = client.snapshot().epoch
        service.run("export", "--epoch", epoch, "--part", part, "--parts", 2, "--out", tmp_path / str(part))
        client.ingest([{"id": f"between {part}", "type": "person", "name": "Cosmo Ferreby"}], wait=True)
    with started(tmp_path / "new") as new:
        new.run("restore", tmp_path / "0", "--some-slices")
        assert "slices of another export" in new.run("restore", tmp_path / "1", "--some-slices", expect=1).stderr


def test_spark_refuses_what_one_process_refuses_and_writes_through_a_link(tmp_path: Path) -> None:
    tables = tmp_path / "tables"
    tables.mkdir()
    for table in range(3):
        (tables / f"{table}.csv").write_text("id,name\n" + "".join(f"{table}-{i},N {i}\n" for i in range(20_000)))
    (tables / "3.csv").write_text("id,name\n0-4321,Other\n")
    (tables / "_SUCCESS").touch()
    target, link, pipe = tmp_path / "target.tsv", tmp_path / "link.tsv", tmp_path / "pipe.tsv"
    link.symlink_to(target)
    os.mkfifo(pipe)
    options = ("--type", "person", "--shards", 2, "--spark", "local[2]")
    assert '"0-4321"' in coref("resolve", tables / "*", *options, "--out", link, expect=2).stderr
    coref("resolve", tables / "3.csv", *options, "--out", pipe, expect=2)
    coref("resolve", tables / "3.csv", *options, "--out", link)
    assert link.is_symlink() and pipe.is_fifo() and target.read_text().startswith("0-4321")
    assert "also an input" in coref("resolve", target, "--format", "csv", *options, "--out", link, expect=2).stderr


def test_a_duration_from_arrow_is_not_taken_for_a_number(tmp_path: Path) -> None:
    row = {"id": ["1"], "type": ["person"], "name": ["Ann Lee"], "tenure": pa.array([86400], pa.duration("s"))}
    pq.write_table(pa.table(row), tmp_path / "t.parquet")
    assert '"tenure"' in coref("resolve", tmp_path / "t.parquet", "--out", tmp_path / "out.tsv", expect=2).stderr
