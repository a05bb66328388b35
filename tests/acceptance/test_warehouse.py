"""A warehouse follows the service by its changes, with the MERGE that docs/changes.md shows."""

import json
import re
import urllib.request
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path

import duckdb
import pytest
from coref import BadInput, Client, Erased, Mention
from playwright.sync_api import Browser, expect
from running import ROOT, TIMEOUT_MILLIS, Service, eventually
from test_pages import sign_in

MERGE = re.findall(r"```sql\n(.*?)```", (ROOT / "docs/changes.md").read_text(), re.DOTALL)[0]


def person(id: str, name: str, revision: int = 0, **attrs: str) -> Mention:
    return Mention(id, "person", name, attrs, revision=revision)


def post(service: Service, path: str, body: bytes = b"") -> None:
    request = urllib.request.Request(service.url + path, body, {"Authorization": f"Bearer {service.token}"})
    urllib.request.urlopen(request).close()


def members(client: Client, epoch: int) -> dict[str, set[str]]:
    found: dict[str, set[str]] = {}
    for mention, entity in client.assignments(epoch):
        found.setdefault(entity, set()).add(mention)
    return found


def test_an_export_merged_with_the_changes_is_the_later_export(
    service: Service, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    first = client.snapshot()
    hint = service.run("export", "--epoch", first.epoch, "--out", "a.parquet").stderr.split(": ")[-1].split()
    before = members(client, first.epoch)
    large = [sorted(ids) for ids in before.values() if len(ids) > 3]
    revised = client.mention(large[0][0]).mention
    client.decide("different", *large[1][:2])
    client.erase(large[2][0])
    post(service, "/v1/withdrawals", json.dumps({"id": large[3][0]}).encode())
    post(service, "/v1/refit")
    odd = person('w,"mention":{\u2028😀', "Ann 😀 Quill", city='a,"mention":\nb')
    client.ingest([vars(revised) | {"revision": 1, "attrs": {}, "context": None}, odd], wait=True)
    last = client.snapshot()

    for part in range(2):
        service.run("export", *hint, "--epoch", last.epoch, "--part", part, "--parts", 2, "--out", "changes")
    service.run("export", "--epoch", last.epoch, "--out", "b.parquet")

    warehouse = duckdb.connect()
    warehouse.sql("CREATE TABLE mentions AS FROM 'a.parquet'")
    warehouse.sql(MERGE)
    merged = warehouse.sql("FROM mentions ORDER BY id").fetchall()
    assert merged == warehouse.sql("FROM 'b.parquet' ORDER BY id").fetchall()
    assert {row[:2] for row in merged} == set(client.assignments(last.epoch))
    rows = warehouse.sql("SELECT id, kind, entity, was FROM 'changes/*.parquet'").fetchall()
    assert {row[1] for row in rows} == {"added", "moved", "revised", "withdrawn", "erased"}
    changes = list(client.mention_changes(first, last.epoch))
    assert Counter((it.id, it.kind, it.entity, it.was) for it in changes) == Counter(rows)
    assert odd in [it.mention for it in changes]

    watched = client.watch([*before, "e000000000"], first.published_at)
    now = members(client, watched.epoch)
    expected = {
        id: (now.get(id, set()) - ids, ids - now.get(id, set()), ids & now.get(id, set()) & {revised.id})
        for id, ids in before.items()
    }
    named = {it.id: (set(it.gained), set(it.lost), set(it.revised)) for it in watched.changed}
    assert named == {id: change for id, change in expected.items() if any(change)}
    assert watched.unknown == ["e000000000"]
    moved = next(it for it in changes if it.kind == "moved")
    assert {moved.was, moved.entity} <= {stay.entity for stay in client.history(moved.id).stays}
    with pytest.raises(Erased):
        client.history(large[2][0])


def test_a_watched_id_that_was_retired_earlier_stands_for_its_successor(client: Client) -> None:
    names = {"w1": "Isolde Farthingale", "w2": "Barnaby Thistlewood", "w3": "Cosima Vandersloot"}
    client.ingest([person(id, name) for id, name in names.items()], wait=True)
    ids = {client.mention(id).entity for id in ("w1", "w2")}
    client.decide("same", "w1", "w2")
    eventually(lambda: client.mention("w1").entity == client.mention("w2").entity)
    merged = client.snapshot()
    client.decide("same", "w1", "w3")
    eventually(lambda: client.mention("w1").entity == client.mention("w3").entity)

    changed = client.watch(ids, merged).changed

    assert {(it.id, it.now, *it.gained) for it in changed} == {(id, client.mention("w1").entity, "w3") for id in ids}


def test_slices_of_entities_have_each_best_record_once(service: Service, client: Client, tmp_path: Path) -> None:
    epoch = client.snapshot().epoch
    for part in range(2):
        service.run("export", "--entities", "--epoch", epoch, "--part", part, "--parts", 2, "--out", tmp_path)

    rows = duckdb.sql(f"SELECT entity, size, name, attrs FROM '{tmp_path}/*.parquet' ORDER BY size DESC").fetchall()

    assert sorted(row[:2] for row in rows) == sorted((id, len(ids)) for id, ids in members(client, epoch).items())
    for entity, _, name, attrs in rows[:20]:
        profile = client.profile(entity)
        assert attrs.keys() == profile.attrs.keys()
        assert name in {mention.name for mention in client.mentions_of(entity)}
    assert "not of this export" in service.run("export", "--from", 1, "--out", tmp_path, expect=2).stderr


def test_an_export_of_changes_that_fails_leaves_no_file(service: Service, client: Client, tmp_path: Path) -> None:
    out = tmp_path / "changes.parquet"
    assert "forked" in service.run("export", "--from", 1, "--history", "h1", "--out", out, expect=1).stderr
    assert "with its zone" in service.run("export", "--from", "yesterday", "--out", out, expect=2).stderr
    assert not list(tmp_path.iterdir())
    with pytest.raises(BadInput, match="with its zone"):
        client.watch([], datetime.now(UTC).replace(tzinfo=None))


def test_the_page_opens_on_the_changes_since_yesterday(browser: Browser, service: Service, client: Client) -> None:
    with browser.new_context(timezone_id="UTC") as context:
        context.set_default_timeout(TIMEOUT_MILLIS)
        page = context.new_page()
        sign_in(page, service, "changes")
        expect(page.get_by_role("heading", name="Changes since yesterday")).to_be_visible()
        published = client.snapshot(1).published_at
        expect(page.locator("tbody tr").first).to_contain_text(f"{published:%Y, %H:%M}")
        names = {client.entity(it.entity).name for it, _ in zip(client.changes(0), range(5), strict=False)}
        expect(page.locator("tbody")).to_contain_text(re.compile("|".join(map(re.escape, names))))

        page.get_by_role("link", name=re.compile("^Created")).click()
        to = int(re.findall(r"to=(\d+)", page.url)[0])
        created = sum(change.kind == "created" for change in client.changes(0, to))
        expect(page.get_by_text(f"1–20 of {created:,}")).to_be_visible()

        page.get_by_label("From").fill(f"{datetime.now(UTC) + timedelta(hours=1):%Y-%m-%dT%H:%M}")
        page.get_by_role("button", name="Show").click()
        expect(page.get_by_text("No entity was created")).to_be_visible()
