"""An investigator loads stated relations, and asks for owners, paths and networks, through each interface."""

import csv
import json
import re
from dataclasses import replace
from datetime import date
from pathlib import Path

import pandas as pd
import pytest
from coref import BadInput, Client, Mention, Refused, Relation, frames
from running import Service

FORMULA = "=1+1\x1b[2J"


def party(id: str, type: str, name: str, doc: str | None = None, *relations: dict[str, object]) -> Mention:
    extra = {"relations": relations} if relations else {}
    return Mention(id, type, name, {"identifier": f"LK{name[:4]}9917"}, doc, date="2021-04-01", extra=extra)


@pytest.fixture(scope="module")
def ids(client: Client) -> dict[str, str]:
    """The holding company is in two filings, and is owned in part by its own subsidiary."""
    sold = {"to": "mill", "kind": "owns", "share": 100, "end": "2018-12-31"}
    client.ingest(
        [
            party("mill", "company", "Tarnwick Mill Ltd", "return", {"to": "holding2", "kind": "Owns", "share": "5%"}),
            party(
                "holding",
                "company",
                "Ulvane Holdings SA",
                "return",
                {"to": "mill", "kind": "owns", "share": 60, "start": 2019},
            ),
            party(
                "holding2",
                "company",
                "Ulvane Holdings SA",
                FORMULA,
                {"from": "ottilie", "kind": "owns", "role": FORMULA},
            ),
            party("ottilie", "person", "Ottilie Vandersloot"),
            party("former", "person", "Caspian Merrowdale", None, sold),
            party("clerk", "person", "Perpetua Holloway", FORMULA),
        ],
        source="lk",
        shared_docs=True,
        wait=True,
    )
    return {id: client.mention(f"lk:{id}").entity for id in ("mill", "holding", "ottilie", "former", "clerk")}


def test_python_asks_each_question(client: Client, ids: dict[str, str]) -> None:
    owners = client.owners(ids["mill"], on=date(2020, 1, 1))
    assert (owners.complete, owners.hops) == (True, {ids["mill"]: 0, ids["holding"]: 1, ids["ottilie"]: 2})
    assert [owner.name for owner in owners.ultimate] == ["Ottilie Vandersloot"]
    stated = Relation("owns", "out", "lk:holding", "lk:mill", 60, start="2019", document="return", date="2021-04-01")
    assert (owners.links[0].source.id, owners.links[0].relations) == (ids["holding"], [stated])
    assert [link.entity.id for link in client.links(ids["mill"], direction="in", on=2017).links] == [ids["former"]]
    assert client.links(ids["mill"], date_to="2021-03", limit=None).links == []
    [path] = client.paths(ids["former"], ids["clerk"]).paths
    assert [entity.id for entity in path.entities] == [ids[id] for id in ("former", "mill", "holding", "clerk")]
    assert path.documents == [[], ["return"], [FORMULA]]
    assert set(client.network(ids["clerk"], type="company").hops) == {ids[id] for id in ("clerk", "holding", "mill")}


def test_the_commands_print_chains_and_cannot_steer_the_terminal(service: Service, ids: dict[str, str]) -> None:
    lines = service.run("owners", ids["mill"], "--on", "2020").stdout.splitlines()
    assert lines[1:] == [
        f"  Ulvane Holdings SA (company {ids['holding']})",
        "    owns 60%, from 2019, in filing return, filed 2021-04-01",
        *(line for line in lines[3:] if line.startswith("      ")),
    ]
    assert f"      Tarnwick Mill Ltd (company {ids['mill']})  [closes a cycle]" in lines
    assert f"      Ottilie Vandersloot (person {ids['ottilie']})  [no owner is stated]" in lines
    said = [
        service.run(*it).stdout
        for it in (("links", ids["holding"]), ("network", ids["clerk"]), ("paths", ids["former"], ids["clerk"]))
    ]
    assert all("Perpetua Holloway" in text and "\x1b" not in text for text in said)
    assert "Caspian Merrowdale owns Tarnwick Mill Ltd 100%, until 2018-12-31" in said[2]
    assert (
        json.loads(service.run("paths", ids["former"], ids["clerk"], "--max-hops", 2, "--json").stdout)["paths"] == []
    )
    assert "coref search" in service.run("owners", "Tarnwick Mill", expect=2).stderr
    assert '"on" is no date' in service.run("owners", ids["mill"], "--on", "01/02/2020", expect=2).stderr


def test_an_owner_that_is_not_stored_is_shown_as_unknown(client: Client, service: Service) -> None:
    owns = {"to": "lk-sub", "kind": "owns"}
    shell = party("lk-shell", "company", "Gravesend Shell BV", None, owns, {"from": "ghost", "kind": "owns"})
    client.ingest([shell, party("lk-sub", "company", "Wexcombe Dyes Ltd")], wait=True)
    owned, owner = client.mention("lk-sub").entity, client.mention("lk-shell").entity
    owners = client.owners(owned)
    assert (owners.ultimate, owners.unknown) == (
        [],
        {owner: [Relation("owns", "in", "ghost", "lk-shell", date="2021-04-01")]},
    )
    for entity in owned, owner:
        said = service.run("owners", entity).stdout
        assert "the mention ghost is not stored" in said and "no owner" not in said and "No filing" not in said


def test_an_erased_owner_is_in_no_answer_about_links(client: Client, service: Service, tmp_path: Path) -> None:
    hers = {"from": "lk-erased", "kind": "owns", "share": 37.25, "start": "1983", "end": "1987", "role": "heiress"}
    trust = party("lk-trust", "company", "Yarrowby Trust AG", None, {"to": "lk-works", "kind": "owns"}, hers)
    others = [party("lk-works", "company", "Zennor Works Ltd"), party("lk-erased", "person", "Isaura Quennell")]
    client.ingest([trust, *others], wait=True)
    owned, owner = client.mention("lk-works").entity, client.mention("lk-trust").entity
    assert "heiress" in service.run("owners", owned).stdout
    service.run("erase", "lk-erased", "--wait")

    service.run("export", "--links", "--out", tmp_path / "links.csv")
    questions = [("owners", owned), ("owners", owner), ("links", owner), ("network", owned), ("paths", owned, owner)]
    said = [service.run(*question, *form).stdout for question in questions for form in ((), ("--json",))]
    for text in [*said, (tmp_path / "links.csv").read_text()]:
        assert not re.search(r"lk-erased|37\.25|\b198[37]\b|heiress|Quennell|no owner|No filing", text), text
    for on in None, "1985", "1990":
        owners = client.owners(owned, on=on)
        assert (owners.ultimate, owners.unknown) == ([], {owner: []})


def test_a_delta_ends_an_ownership_and_comes_alone(client: Client, service: Service, tmp_path: Path) -> None:
    def record(id: str, schema: str, **properties: str) -> dict[str, object]:
        return {"id": id, "schema": schema, "properties": {name: [value] for name, value in properties.items()}}

    whole, delta, options = tmp_path / "whole.json", tmp_path / "delta.json", ("--format", "ftm", "--wait")
    parties = [record("dl-p", "Person", name="Leocadia Brandwhistle"), record("dl-c", "Company", name="Osprey Kilns")]
    whole.write_text("\n".join(map(json.dumps, [*parties, record("dl-o", "Ownership", owner="dl-p", asset="dl-c")])))
    ended = record("dl-o", "Ownership", owner="dl-p", asset="dl-c", endDate="2019")
    delta.write_text(json.dumps({"op": "MOD", "entity": ended}))
    assert "a command of its own" in service.run("ingest", whole, delta, *options, expect=2).stderr
    service.run("ingest", whole, *options)
    assert "added or changed: 1" in service.run("ingest", delta, *options).stderr
    company = client.mention("dl-c").entity
    assert [len(client.owners(company, on=year).links) for year in ("2019", "2020")] == [1, 0]

    client.set_rights("dl-feed", ["ingest"])
    feed = replace(service, token=client.create_token("dl-feed").token)
    assert "read" in feed.run("ingest", delta, *options, expect=1).stderr.splitlines()[-1]


def test_an_export_has_the_links_as_a_table(service: Service, ids: dict[str, str], tmp_path: Path) -> None:
    for name in "links.csv", "links.parquet":
        service.run("export", "--links", "--max-parties", 3000, "--out", tmp_path / name)
    table = pd.read_parquet(tmp_path / "links.parquet")
    owners = table[(table["to"] == ids["mill"]) & (table["kind"] == "owns")]
    assert dict(zip(owners["from"], owners["share"], strict=True)) == {ids["holding"]: 60, ids["former"]: 100}
    with (tmp_path / "links.csv").open(encoding="utf-8", newline="") as file:
        rows = list(csv.DictReader(file))
    assert len(rows) == len(table)
    assert [row["role"] for row in rows if row["from"] == ids["ottilie"]] == ["'=1+1 [2J"]
    assert (
        "Filings left out" in service.run("export", "--links", "--max-parties", 1, "--out", tmp_path / "few.tsv").stderr
    )


@pytest.mark.parametrize("way", ["csv", "json", "parquet", "frame", "ftm"])
def test_a_table_states_relations_as_lines_do(client: Client, service: Service, tmp_path: Path, way: str) -> None:
    names = [f"Zebedee {way}wright", f"{way}bury Quarries Ltd"]
    relations = [[{"to": 2, "kind": "owns", "share": 12.5}], []]
    frame = pd.DataFrame({"id": [1, 2], "type": ["person", "company"], "name": names, "relations": relations})
    file = tmp_path / f"owners.{way}"
    match way:
        case "csv":
            frame.assign(relations=[json.dumps(it) for it in relations]).to_csv(file, index=False)
        case "json":
            frame.to_json(file, orient="records")
        case "parquet":
            frame.to_parquet(file)
        case "ftm":
            lines = [
                {"id": it.id, "schema": it.type.title(), "properties": {"name": [it.name]}} for it in frame.itertuples()
            ]
            lines += [
                {
                    "id": "o",
                    "schema": "Ownership",
                    "properties": {"owner": ["1"], "asset": ["2"], "percentage": ["12.5"]},
                }
            ]
            file.write_text("\n".join(map(json.dumps, lines)))
    if way == "frame":
        client.ingest(frames.mentions(frame, id_prefix="by-frame:"), wait=True)
    else:
        service.run("ingest", file, "--source", f"by-{way}", "--wait", *(["--format", "ftm"] if way == "ftm" else []))
    owner, owned = (client.mention(f"by-{way}:{id}") for id in (1, 2))
    assert not owner.mention.attrs and not owned.mention.attrs
    assert [link.relations for link in client.owners(owned.entity).links] == [
        [Relation("owns", "out", owner.mention.id, owned.mention.id, 12.5)]
    ]


@pytest.mark.parametrize(
    ("relations", "complaint"),
    [
        ([{"target": "x", "kind": "owns"}], '"to" or "from"'),
        ([{"to": "x"}], '"kind"'),
        ({"to": "x", "kind": "owns"}, "a list of objects"),
        ('[{"to": "x", "kind": "owns"}]', "a list of objects"),
        ([None, {"to": "x", "kind": "owns"}], "a list of objects"),
        ([{"to": "x", "kind": "owns", "end_date": "2001"}], "none of to, from"),
        ([{"to": ["x", "y"], "kind": "owns"}], "one value"),
        ([{"to": "x", "kind": "owns", "share_min": 75, "share_max": 25}], "is above"),
        ([{"to": "x", "kind": "owns", "share": 150}], "percentage"),
        ([{"to": "x", "kind": "owns", "start": "2020-02-30"}], '"start" is no date'),
        ([{"to": "x", "kind": "owns", "start": "2021", "end": "2020-12"}], "is after"),
        ([{"to": "x", "kind": "owns"}] * 1001, "over 1000"),
    ],
)
def test_a_bad_relation_is_refused(client: Client, relations: object, complaint: str) -> None:
    with pytest.raises(BadInput, match=complaint):
        client.ingest([{"id": "lk-bad", "type": "person", "name": "Bo Li", "relations": relations}])


def test_a_filing_cannot_name_a_party_by_its_place(client: Client) -> None:
    parties = [{"type": "company", "name": "Apex"}, {"type": "person", "name": "Bo Li"}]
    owns = {"to": "#1", "kind": "owns"}
    with pytest.raises(BadInput, match="by its place"):
        client.ingest([{"doc": "lk-f", "mentions": [parties[0], parties[1] | {"relations": [owns]}]}])
    with pytest.raises(BadInput, match="one of its two mentions"):
        client.ingest([{"doc": "lk-f", "mentions": parties, "relations": [{"share": 60, "from": "#2"} | owns]}])


def test_a_token_of_one_source_states_nothing_about_another(
    client: Client, service: Service, ids: dict[str, str]
) -> None:
    client.set_rights("lk-feed", ["ingest"])
    feed = Client(service.url, client.create_token("lk-feed", source="rival").token)
    with pytest.raises(Refused, match="may state relations only"):
        feed.ingest([party("rival:1", "person", "Bo Li", None, {"to": "lk:mill", "kind": "owns"})])
