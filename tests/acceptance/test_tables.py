"""CSV and Parquet, written and read back by DuckDB."""

import json
import zipfile
from pathlib import Path

import duckdb
from coref import Client
from running import Service, coref

OFFICERS = """
    select * from (values
      (1, 'Thaddeus', 'Quillfeather', date '1961-03-04', 'Ludlow', 1961.0::double, ['Ann Lee', 'Bo Day'], 12.50),
      (2, 'Thaddeus', 'Quillfeather', date '1961-03-04', 'Ludlow', null, [], null),
      (3, 'Ōtomo, "Kei"', null, null, null, 'nan'::double, null, 3.00)
    ) officers(number, first, last, "Birth Date", city, year, associates, shares)
"""
MAPPING = ("--type", "person", "--map", "id=number", "--map", "name=first+last")


def test_resolve_gives_the_same_answer_from_csv_and_from_parquet(tmp_path: Path) -> None:
    coref("generate", "--mentions", 1000, "--out", tmp_path)
    flat = f"select id, type, name, unnest(attrs) from read_json('{tmp_path}/base.ndjson', sample_size = -1)"
    answers = []
    for name in ("in.csv", "in.parquet"):
        duckdb.sql(f"copy ({flat}) to '{tmp_path / name}'")
        coref("resolve", tmp_path / name, "--out", tmp_path / "out.parquet")
        answers.append(dict(duckdb.sql(f"select id, entity from '{tmp_path}/out.parquet'").fetchall()))
    assert answers[0] == answers[1]
    assert set(answers[0]) == {row[0] for row in duckdb.sql(flat).fetchall()}
    assert 100 < len(set(answers[0].values())) < 900


def test_parquet_goes_in_with_its_types_as_text_and_comes_out_with_entities(service: Service, tmp_path: Path) -> None:
    duckdb.sql(f"copy ({OFFICERS}) to '{tmp_path}/officers.parquet'")
    service.run("ingest", tmp_path / "officers.parquet", *MAPPING, "--wait")
    said = service.run("export", "--out", tmp_path / "snapshot.parquet").stdout

    snapshot = duckdb.read_parquet(str(tmp_path / "snapshot.parquet"))
    [(mentions, entities)] = snapshot.aggregate("count(*), count(distinct entity)").fetchall()
    assert f"{mentions} mentions in {entities} entities" in said
    first, second, third = snapshot.filter("id in ('1', '2', '3')").order("id").select("entity, name, attrs").fetchall()
    assert first[0] == second[0] != third[0]
    assert first[2] == {
        "birth_date": "1961-03-04",
        "city": "Ludlow",
        "year": "1961",
        "associates": "Ann Lee; Bo Day",
        "shares": "12.50",
    }
    assert third[1:] == ('Ōtomo, "Kei"', {"shares": "3.00"})
    assert sorted(file.name for file in tmp_path.iterdir()) == ["officers.parquet", "snapshot.parquet"]


def test_a_missing_column_is_named_and_nothing_is_stored(service: Service, client: Client, tmp_path: Path) -> None:
    (tmp_path / "good.csv").write_text("number,first,last\nunsent,Ann,Lee\n")
    (tmp_path / "bad.csv").write_text("number,first,surname\n9,Bo,Day\n")
    said = service.run("ingest", tmp_path / "good.csv", tmp_path / "bad.csv", *MAPPING, expect=2).stderr
    assert 'bad.csv: --map name names the column "last", which is missing' in said
    assert "The columns are: number, first, surname. Nothing was stored." in said
    client.ingest([{"id": "sent later", "type": "person", "name": "Cy Young"}], wait=True)
    assert service.status_of("/v1/mentions/unsent") == 404


def test_flat_json_is_evidence_and_is_given_back_as_it_was_sent(
    service: Service, client: Client, tmp_path: Path
) -> None:
    flat = {"id": "flat", "type": "person", "name": "Ottoline Featherstonehaugh", "Town": "Ely", "shares": [10**20]}
    (tmp_path / "flat.ndjson").write_text(json.dumps(flat))
    assert "town    other evidence  100% filled" in service.run("ingest", tmp_path / "flat.ndjson", "--wait").stderr

    entity = json.loads(service.run("search", flat["name"], "--attr", "town=Ely", "--json").stdout)
    assert entity["mentions"] == [flat]
    assert client.mention("flat").mention.attrs == {"Town": "Ely", "shares": str(10**20)}


def test_each_table_has_its_own_map_in_one_process_and_on_spark(tmp_path: Path) -> None:
    (tmp_path / "a.txt").write_text("Officers\nref|first|last|dob\n1|Ann|Quill|04/29/1971\n", encoding="utf-16")
    with zipfile.ZipFile(tmp_path / "b.zip", "w") as archive:
        archive.writestr("b.json", '[{"no": 2, "donor": "Ann Quill", "dob": "1971-04-29"}]')
    maps = ["--type=person", "--map=id=ref", "--map=name=first+last", "--map=b.zip:id=no", "--map=name=donor"]

    for where in ([], ["--spark", "local[2]"]):
        out = tmp_path / "out.tsv"
        done = coref("resolve", tmp_path / "a.txt", tmp_path / "b.zip", *maps, "--shards=2", "--out", out, *where)
        assert "read as mm/dd/yyyy" in done.stderr
        assert sorted(line.split("\t")[0] for line in out.read_text().splitlines()) == ["1", "2"]
