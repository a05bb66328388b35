"""An investigator follows people, narrows by dates, and draws networks, owners and paths, on a cluster."""

import csv
import json
import os
import re
from collections.abc import Iterator
from datetime import date
from pathlib import Path
from typing import Any

import pytest
from browsing import sign_in
from coref import Client, NotFound
from playwright.sync_api import Page, Route, expect
from running import Service, eventually, started

MARKUP = "=1+1 <img src=x onerror=alert(1)>"
PEOPLE = {
    "ida": ("Ida Marchbanks", "1971-04-19"),
    "ida2": ("Ida Marchbanks", "1948-12-21"),
    "tom": ("Tomasz Wielgosz", "1980-02-23"),
    "ravi": ("Ravindra Kulkarni", "1962-08-14"),
    "zoe": ("Zoe Featherstone", "1990-10-30"),
    "una": ("Una Blackwood", "1955-06-17"),
}
COMPANIES = {"harbour": "Harbourlight Shipping Ltd", "quill": "Quillon Holdings Ltd", "odd": f"{MARKUP} Ltd"}


def party(key: str, doc: str, when: str | None = None, **more: Any) -> dict[str, Any]:
    mention = {"id": f"{doc}/{key}", "doc": doc, **({"date": when} if when else {}), **more}
    attrs = {"identifier": f"{key.upper()}{77341 * (len(key) + ord(key[0]))}"}
    if key in COMPANIES:
        return mention | {"type": "company", "name": COMPANIES[key], "attrs": attrs}
    return mention | {"type": "person", "name": PEOPLE[key][0], "attrs": attrs | {"birth_date": PEOPLE[key][1]}}


def owns(owner: str, owned: str, share: int, doc: str, when: str) -> list[dict[str, Any]]:
    relation = {"to": f"{doc}/{owned}", "kind": "owns", "share": share, "start": when}
    return [party(owner, doc, when, relations=[relation]), party(owned, doc, when)]


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Service]:
    ports = ("--port", os.environ["PORT"]) if "PORT" in os.environ else ()
    with started(tmp_path_factory.mktemp("cluster"), nodes=3, options=ports) as running:
        yield running


@pytest.fixture(scope="module")
def client(service: Service) -> Client:
    client = Client(service.url, service.token, retry_for=300)
    register = [
        *owns("ida", "quill", 60, "deed-1", "2018-03-01"),
        *owns("tom", "quill", 40, "deed-2", "2020-07-15"),
        *owns("quill", "harbour", 100, "deed-3", "2019-11-20"),
        *(party(key, "return-1", "2021-01-31") for key in ("harbour", "ravi", "odd")),
        *(party("ida", f"notice-{year}", f"{year}-05-01") for year in range(2019, 2023)),
        party("ida", "notice-undated"),
        *(party(key, f"{key}-{n}") for key in ("ida2", "zoe", "una") for n in range(3)),
    ]
    client.ingest(register, wait=True)
    return client


def reader(service: Service, client: Client, name: str) -> Service:
    client.set_rights(name, ["read"])
    return Service(service.url, str(client.create_token(name).token))


def open_view(page: Page, service: Service, view: str, heading: str) -> None:
    page.goto(f"{service.url}/#/{view}")
    expect(page.get_by_role("heading", name=heading).first).to_be_visible()


def downloaded(page: Page) -> list[dict[str, str]]:
    with page.expect_download() as download:
        page.get_by_role("button", name="Download CSV").click()
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def test_an_analyst_follows_a_person_and_sees_what_is_new(page: Page, service: Service, client: Client) -> None:
    ana = reader(service, client, "ana")
    sign_in(page, ana, f"entity?id={client.mention('zoe-0/zoe').entity}")
    page.get_by_role("button", name="Follow", exact=True).click()
    expect(page.get_by_role("button", name="Following")).to_be_visible()
    page.get_by_role("link", name="Following").click()
    expect(page.get_by_text("Nothing has changed since you last looked")).to_be_visible()

    client.erase("zoe-2/zoe")
    corrected = party("zoe", "zoe-1", revision=1, context="now sanctioned")
    client.ingest([party("zoe", "zoe-9", context=MARKUP), corrected], wait=True)
    page.reload()
    expect(page.get_by_text("1 new filing, 1 filing corrected, 1 filing lost")).to_be_visible()
    expect(page.locator(".filing")).to_have_text(
        [re.compile("new.*onerror"), re.compile("corrected.*sanctioned"), re.compile("erased")]
    )
    changes = [(row["change"], row["mention"]) for row in downloaded(page)]
    assert changes == [("gained", "zoe-9/zoe"), ("revised", "zoe-1/zoe"), ("lost", "zoe-2/zoe")]

    page.get_by_role("link", name="Zoe Featherstone").click()
    expect(page.locator(".filing", has=page.locator(".badge", has_text="new"))).to_have_text([re.compile("zoe-9")])
    page.get_by_role("link", name="See what changed").click()
    page.get_by_role("button", name="Mark all as seen").click()
    expect(page.get_by_text("Nothing has changed since you last looked")).to_be_visible()
    page.get_by_role("link", name="Everybody").click()
    page.get_by_role("button", name="Following").click()
    expect(page.get_by_role("button", name="Follow", exact=True)).to_be_visible()
    assert Client(ana.url, ana.token).watchlist("following") == []


def test_a_followed_person_stays_followed_after_a_merge(page: Page, service: Service, client: Client) -> None:
    bob = reader(service, client, "bob")
    una, ida = (client.entity(client.mention(id).entity) for id in ("una-0/una", "ida2-0/ida2"))
    Client(bob.url, bob.token).follow("following", una.id)
    decision = client.merge(una, ida, author="Cy", note="one woman, two names")
    eventually(lambda: client.mention("una-0/una").entity == client.mention("ida2-0/ida2").entity)
    merged = client.entity(una.id)
    assert merged.id != una.id

    client.ingest([party("una", "una-7")], wait=True)
    [change] = Client(bob.url, bob.token).watchlist_changes("following").changed
    assert change.successor and (len(change.successor.gained), change.successor.lost) == (4, [])
    assert f"(now {merged.id})\n  gained  ida2-0/ida2" in bob.run("watch", "changes", "following").stdout
    sign_in(page, bob, f"entity?id={merged.id}")
    expect(page.get_by_role("button", name="Following")).to_be_visible()
    expect(page.get_by_text("Since you last looked: 4 new filings")).to_be_visible()
    open_view(page, service, "decisions", "Decisions")
    expect(page.locator("tbody tr")).to_contain_text(["Una Blackwood"])
    page.get_by_label("Name or id").fill("Una Blackwood")
    page.keyboard.press("Enter")
    page.locator(".alternative a").click()
    expect(page.locator(".heading")).to_contain_text("On Una Blackwood")
    expect(page.locator("tbody tr")).to_contain_text(["one woman, two names"])
    client.revoke(decision.id)
    eventually(lambda: client.mention("una-0/una").entity != client.mention("ida2-0/ida2").entity)


def test_commands_and_python_keep_a_list_and_report_each_change_once(
    service: Service, client: Client, tmp_path: Path
) -> None:
    cy = reader(service, client, "cy")
    tom, ravi = (client.mention(id).entity for id in ("deed-2/tom", "return-1/ravi"))
    saved = tmp_path / "ids.csv"
    saved.write_text(f'Entity\r\n"{tom}"\r\n\r\n {ravi.upper()} \r\n', encoding="utf-8-sig")
    assert cy.run("watch", "set", "case-17", "--from", saved).stdout == "case-17 has 2 entities.\n"
    saved.write_text(f"{tom}\nTom Smith\n")
    assert "ids.csv:2" in cy.run("watch", "set", "case-17", "--from", saved, expect=2).stderr
    assert cy.run("watch", "show", "case-17").stdout.split() == [tom, ravi]
    client.ingest([party("tom", "tom-5")], wait=True)

    own = Client(cy.url, cy.token)
    report = own.watchlist_changes("case-17")
    assert [(change.id, change.gained) for change in report.changed] == [(tom, ["tom-5/tom"])]
    assert (
        cy.run("watch", "changes", "case-17", "--mark-seen").stdout == f"{tom}  Tomasz Wielgosz\n  gained  tom-5/tom\n"
    )
    assert cy.run("watch", "changes", "case-17").stdout == ""
    assert own.watchlist_changes("case-17", since=0).changed != []
    assert own.unfollow("case-17", tom).size == 1
    cy.run("watch", "delete", "case-71", expect=2)
    cy.run("watch", "delete", "case-17")
    with pytest.raises(NotFound):
        own.watchlist("case-17")


def test_nothing_is_marked_as_seen_that_was_not_reported(page: Page, service: Service, client: Client) -> None:
    di = reader(service, client, "di")
    own = Client(di.url, di.token)
    bank = {"type": "company", "name": "Kestrelmoor Nominees Ltd", "attrs": {"identifier": "KN4471902"}}
    client.ingest([bank | {"id": "nominee-0"}], wait=True)
    seen = own.follow("following", client.mention("nominee-0").entity).seen
    client.ingest([bank | {"id": f"nominee-{n}"} for n in range(1, 1100)], wait=True)

    report = own.watchlist_changes("following")
    assert "Nothing was marked" in di.run("watch", "changes", "following", "--mark-seen", expect=1).stderr
    late = di.run("watch", "changes", "following", "--since", report.epoch, "--mark-seen", expect=1)
    assert f"between epochs {seen} and {report.epoch}" in late.stderr
    for partial in report, own.watchlist_changes("following", since=report):
        with pytest.raises(ValueError, match="lacks changes"):
            own.mark_seen("following", partial)
    sign_in(page, di, "following")
    page.evaluate("() => { window.confirm = (question) => { window.asked = question; return false; }; }")
    page.get_by_role("button", name="Mark all as seen").click()
    eventually(lambda: "more changes than can be listed" in page.evaluate("window.asked ?? ''"))
    assert own.watchlists()[0].seen == seen

    di.run("watch", "skip", "following", report.epoch)
    assert own.mark_seen("following", own.watchlist_changes("following")).seen >= report.epoch


@pytest.mark.parametrize("view", ["network", "owners"])
def test_a_partial_answer_without_links_does_not_say_that_there_are_none(
    page: Page, service: Service, client: Client, view: str
) -> None:
    page.route(f"**/{view}?*limit=300*", lambda route: route.continue_(url=route.request.url.replace("=300", "=1")))
    sign_in(page, service, f"{view}?id={client.mention('deed-3/harbour').entity}")
    expect(page.get_by_text("This is only a part.")).to_be_visible()
    expect(page.get_by_text("No filing")).to_have_count(0)
    page.get_by_role("link", name="its links").click()
    expect(page.get_by_role("link", name="Quillon Holdings Ltd")).to_be_visible()


def test_dates_narrow_a_search_and_an_entity(page: Page, service: Service, client: Client) -> None:
    ida = client.mention("deed-1/ida").entity
    wanted = ["notice-2020/ida", "notice-2021/ida"]
    assert [hit.id for hit in client.search("Ida Marchbanks", attrs={"dob": "1970..1980"})] == [ida]
    assert [it.id for it in client.timeline(ida, date_from="2020", date_to=date(2021, 5, 1))] == wanted
    assert sorted(it.id for it in client.mentions_of(ida, date_from="2020", date_to="2021")) == wanted
    listed = service.run("filings", ida, "--date-from", "2020", "--date-to", "2021")
    assert sorted(json.loads(line)["id"] for line in listed.stdout.splitlines()) == wanted
    assert "1 mentions have no date" in listed.stderr

    sign_in(page, service, "search?attr.birth_date=1970..1980")
    expect(page.get_by_role("heading", name="Add a name")).to_be_visible()
    page.get_by_role("searchbox").fill("Ida Marchbanks")
    page.keyboard.press("Enter")
    expect(page.get_by_role("heading", name="1 person")).to_be_visible()
    assert [(row["entity"], row["birth_date"]) for row in downloaded(page)] == [(ida, "1971-04-19")]
    page.get_by_role("link", name="Ida Marchbanks").click()
    page.get_by_label("Filed from").fill("2020")
    page.get_by_label("Filed until").fill("2021")
    page.keyboard.press("Enter")
    expect(page.locator(".filing")).to_have_count(2)
    expect(page.get_by_text("Left out for want of a date: 1 filing")).to_be_visible()
    assert sorted(row["id"] for row in downloaded(page)) == wanted


def test_owners_and_a_network_are_drawn_and_downloaded(page: Page, service: Service, client: Client) -> None:
    sign_in(page, service, f"entity?id={client.mention('deed-3/harbour').entity}")
    page.get_by_role("link", name="Owners").click()
    expect(page.locator(".graph .caption")).to_have_count(3)
    heights = {
        name: page.locator(f".graph a[aria-label^={name}]").bounding_box()
        for name in ("Ida", "Quillon", "Harbourlight")
    }
    tops = [box["y"] for box in heights.values() if box]
    assert tops == sorted(tops) and len(tops) == 3
    assert sorted((row["from_name"], row["share"], row["to_name"], row["stated_in"]) for row in downloaded(page)) == [
        ("Ida Marchbanks", "60", "Quillon Holdings Ltd", "deed-1"),
        ("Quillon Holdings Ltd", "100", "Harbourlight Shipping Ltd", "deed-3"),
        ("Tomasz Wielgosz", "40", "Quillon Holdings Ltd", "deed-2"),
    ]
    page.get_by_label("On", exact=True).fill("2020-01-01")
    page.get_by_role("button", name="Show", exact=True).click()
    expect(page.locator(".graph .caption")).to_have_count(2)

    page.get_by_role("link", name="Network").click()
    expect(page.locator(".graph a")).to_have_count(6)
    page.get_by_role("link", name="1 step").click()
    expect(page.locator(".graph a")).to_have_count(4)
    expect(page.locator("main img")).to_have_count(0)
    page.get_by_role("link", name="Links", exact=True).click()
    expect(page.get_by_role("heading", name="Links")).to_be_visible()
    expect(page.locator("table .relation")).to_have_text(
        [re.compile("Quillon.*→.*Harbourlight.*owns 100%, from 2019-11-20")]
    )
    assert f"'{COMPANIES['odd']}" in [row["to_name"] for row in downloaded(page)]
    page.go_back()
    page.locator(".graph a[aria-label^=Ravindra] circle").click()
    expect(page.get_by_role("heading", name="Ravindra Kulkarni")).to_be_visible()


def test_a_path_is_found_by_name_with_the_filing_behind_each_step(page: Page, service: Service, client: Client) -> None:
    sign_in(page, service, f"paths?id={client.mention('return-1/ravi').entity}")
    page.get_by_label("Name or id of the other").fill("marchbanks ida")
    page.keyboard.press("Enter")
    page.locator(".alternative", has_text="1971-04-19").get_by_role("link").click()
    expect(page.get_by_role("heading", name="Path 1: 3 steps")).to_be_visible()
    rows = [row for row in downloaded(page) if row["path"] == "1"]
    assert [(row["step"], row["some_filings"]) for row in rows] == [("1", "return-1"), ("2", "deed-3"), ("3", "deed-1")]
    page.get_by_role("link", name="2 steps").click()
    expect(page.get_by_role("heading", name="No path is that short")).to_be_visible()


def test_operations_speaks_no_java_and_outlives_an_expired_epoch(page: Page, service: Service, client: Client) -> None:
    def failing(route: Route) -> None:
        status = route.fetch().json()
        cause = "java.io.IOException: the disk is full: org.apache.zookeeper.KeeperException$ConnectionLossException"
        route.fulfill(json=status | {"distributor": status["distributor"] | {"last_error": cause}})

    page.route("**/v1/status", failing)
    page.route("**/v1/snapshots/0", lambda route: route.fulfill(status=410, json={"detail": "It has expired."}))
    sign_in(page, service, "operations?epoch=0")
    expect(page.get_by_role("alert")).to_have_text("Epochs cannot run: the disk is full: a failure (connection loss)")
    expect(page.get_by_text("Epoch 0 is no longer kept")).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")


def test_back_returns_to_the_row_that_was_opened(page: Page, service: Service, client: Client) -> None:
    page.set_viewport_size({"width": 800, "height": 300})
    sign_in(page, service, f"entity?id={client.mention('deed-1/ida').entity}")
    last = page.get_by_role("link", name="Why here?").last
    last.click()
    expect(page.get_by_role("heading", name="Why it is here")).to_be_visible()
    page.go_back()
    expect(last).to_be_in_viewport()


def test_every_view_fits_a_phone(page: Page, service: Service, client: Client) -> None:
    ida, harbour = (client.mention(id).entity for id in ("deed-1/ida", "deed-3/harbour"))
    client.follow("following", [ida, harbour])
    client.mark_seen("following", 0)
    page.set_viewport_size({"width": 360, "height": 740})
    sign_in(page, service)
    expect(page.get_by_role("searchbox")).to_be_visible()
    views = {
        "search?name=Ida+Marchbanks": "2 distinct people",
        f"entity?id={ida}": "Filings",
        f"links?id={harbour}": "Links",
        f"network?id={harbour}": "Network",
        f"owners?id={harbour}": "Owners",
        f"paths?id={harbour}&to={ida}": "Paths",
        f"dossier?id={ida}": "Best record",
        "following": "Following",
        "document?id=return-1": "Whom it names",
        "mention?id=deed-1/ida": "Why it is here",
        "compare?a=deed-1/ida&b=deed-2/tom": "Are these the same?",
        "review": "Review",
        "tuning": "Teach the model",
        "decisions": "Decisions",
        "changes": "Changes",
        "operations": "Operations",
    }
    # Only a table or a drawing may reach beyond the screen, within a frame that scrolls.
    cut_off = """[...document.querySelectorAll("body :is(a, button, input, select, h1, h2, p)")]
        .filter((it) => !it.closest(".scroll, .graph") && it.getBoundingClientRect().right > innerWidth)
        .map((it) => it.outerHTML.slice(0, 80))"""
    for view, heading in views.items():
        open_view(page, service, view, heading)
        assert page.evaluate(cut_off) == [], view
        assert page.evaluate("document.documentElement.scrollWidth <= innerWidth"), view
