"""The pages in a real browser. Any error in a script, breach of the content policy or outside request fails a test."""

import csv
import json
import os
import re
import signal
from contextlib import AbstractContextManager
from datetime import timedelta
from pathlib import Path

import pytest
from browsing import fill_in, sign_in
from coref import Client, Mention
from playwright.sync_api import Page, Response, Route, expect
from running import Service, coref, daemon, eventually, started

LEEDS = {"birth_date": "1971-04-09", "city": "Leeds", "identifier": "ZX4471902"}
YORK = {"birth_date": "1944-12-21", "city": "York", "identifier": "LM9930017"}
MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script>"
HOSTILE = Mention(
    id='"><svg/onload=alert(3)>/../?#&%',
    type="company",
    name=f'=HYPERLINK("http://evil.example","Zyxwarp (*[") {MARKUP}',
    doc="javascript:alert(4)",
    attrs={"__proto__": "@SUM(1)", "constructor": " +1", "#<b>key</b>": "\u202eevil", "id": "-2", "x": "W" * 5000},
    context=f'\t=cmd|" /C calc"!A0;=1,\r\n"{MARKUP}',
)


@pytest.fixture(scope="module", autouse=True)
def namesakes(client: Client) -> None:
    def filings(prefix: str, count: int, attrs: dict[str, str]) -> list[Mention]:
        context = "Notice is given that PERPETUA  WAINSCOTT was appointed."
        return [Mention(f"{prefix}{i}", "person", "Perpetua Wainscott", attrs, f"f{i}", context) for i in range(count)]

    twin = Mention(**vars(HOSTILE) | {"id": "twin"})
    client.ingest([*filings("leeds", 30, LEEDS), *filings("york", 2, YORK), HOSTILE, twin], wait=True)


def tab_to(page: Page, name: str) -> None:
    for _ in range(150):
        page.keyboard.press("Tab")
        if page.evaluate("document.activeElement.ariaLabel ?? document.activeElement.textContent") == name:
            return
    pytest.fail(f"the keyboard does not reach {name}")


def downloaded(page: Page) -> list[dict[str, str]]:
    with page.expect_download() as download:
        tab_to(page, "Download CSV")
        page.keyboard.press("Enter")
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def test_an_analyst_finds_narrows_pages_and_downloads_by_keyboard_alone(page: Page, service: Service) -> None:
    sign_in(page, service)
    expect(page.get_by_role("searchbox")).to_be_focused()
    page.keyboard.type("wainscott, perpetau\n")
    expect(page.get_by_role("heading", name="2 distinct people")).to_be_visible()
    expect(page.locator("tbody tr")).to_have_text([re.compile("1971-04-09.*30$"), re.compile("1944-12-21.*2$")])
    expect(page.locator("#freshness")).to_have_text(re.compile(r"Epoch \d+published "))

    tab_to(page, "Attribute")
    fill_in(page, "city", "leeds")
    expect(page.get_by_role("heading", name="1 person")).to_be_visible()
    page.keyboard.type("j\n")
    expect(page.locator("mark")).to_have_text(["PERPETUA WAINSCOTT"] * 25)
    tab_to(page, "Next")
    page.keyboard.press("Enter")
    expect(page.get_by_text("26–30 of 30")).to_be_visible()

    assert sorted(row["id"] for row in downloaded(page)) == sorted(f"leeds{i}" for i in range(30))
    page.keyboard.press("/")
    expect(page.get_by_role("searchbox")).to_be_focused()


def test_a_search_is_limited_to_a_source(page: Page, service: Service, client: Client) -> None:
    for source, born in (("<b>list", "1950-01-15"), ("register", "1990-06-20")):
        row = {"id": "1", "type": "person", "name": "Ottoline Faraday", "attrs": {"birth_date": born}}
        client.ingest([row], source=source, wait=True)
    sign_in(page, service, "search?name=Ottoline+Faraday")
    expect(page.get_by_role("heading", name="2 distinct people")).to_be_visible()
    page.get_by_label("Source", exact=True).focus()
    expect(page.locator("#sources option[value=register]")).to_be_attached()
    page.keyboard.type("<b>list\n")
    expect(page.locator("tbody tr")).to_have_text([re.compile("<b>list 1.*1950-01-15")])
    page.get_by_role("link", name="Remove In: <b>list").click()
    expect(page.get_by_role("heading", name="2 distinct people")).to_be_visible()


def test_a_shared_link_opens_after_signing_in_and_a_wrong_token_is_explained(page: Page, service: Service) -> None:
    sign_in(page, service, "search?name=Perpetua+Wainscott&attr.city=York", token="guess")
    expect(page.get_by_role("alert")).to_contain_text("ask its operator")
    page.get_by_label("Token").fill(service.run("token", "read").stdout.strip())
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr")).to_have_text([re.compile("1944-12-21")])

    page.goto(f"{service.url}/#/compare?a=york0&b=leeds0")
    expect(page.get_by_text("You lack the right to decide")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_role("heading", name="Sign in")).to_be_visible()
    assert page.evaluate("localStorage.length + sessionStorage.length") == 0


def test_hostile_text_stays_text_in_every_view_and_in_the_csv(page: Page, service: Service, client: Client) -> None:
    def is_inert(heading: str) -> None:
        expect(page.get_by_role("heading", name=heading).first).to_be_visible()
        expect(page.locator("main")).to_contain_text(MARKUP)
        expect(page.locator("main :is(img, script, svg, b)")).to_have_count(0)
        assert page.evaluate("[...document.querySelectorAll('main a')].every(a => a.hash.startsWith('#/'))")
        assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")

    client.decide("same", HOSTILE.id, "twin", author=MARKUP, note=MARKUP)
    eventually(lambda: list(client.decisions(mention="twin")))
    sign_in(page, service)
    page.get_by_role("searchbox").fill(HOSTILE.name)
    page.keyboard.press("Enter")
    is_inert("1 company")
    page.keyboard.type("j\n")
    is_inert("Filings")

    [row] = [row for row in downloaded(page) if row["id"] == HOSTILE.id]
    assert row["name"] == f"'{HOSTILE.name}"
    assert row["context"] == f"'\t'=cmd|\" /C calc\"!A0;'=1,\r\n\"{MARKUP}"
    assert (row["__proto__"], row["constructor"], row["attr.id"]) == ("'@SUM(1)", "' +1", "'-2")

    page.locator("article", has_text=HOSTILE.id).get_by_role("link", name="Why here?").click()
    is_inert("Why it is here")
    page.get_by_role("link", name="Same", exact=True).click()
    is_inert("Are these the same?")
    page.get_by_role("link", name="Decisions").click()
    expect(page.get_by_role("heading", name="Decisions", exact=True)).to_be_visible()
    is_inert("Decisions")


def test_the_chart_shows_the_terms_of_the_explanation(page: Page, service: Service) -> None:
    answers: list[Response] = []
    page.on("response", lambda response: answers.append(response) if "/explanation" in response.url else None)
    sign_in(page, service, "mention?id=leeds3")
    chart = page.locator(".waterfall").first
    expect(chart).to_be_visible()
    why = answers[-1].json()
    scores = [term["score"] for term in why["terms"] if term["score"]] + [why["gain"]]
    expect(chart.locator(".figure")).to_have_text([f"{score:+,}".replace("-", "−") for score in scores])
    widths = chart.locator(".bar").evaluate_all("bars => bars.map(bar => parseFloat(bar.style.width))")
    assert widths == pytest.approx([abs(score) * widths[-1] / why["gain"] for score in scores], abs=0.01)
    expect(page.locator(".alternative", has_text="1944-12-21")).to_contain_text("fits far worse")


def test_a_decision_is_made_listed_seen_in_the_changes_and_revoked(
    page: Page, service: Service, client: Client
) -> None:
    before = client.snapshot().epoch
    sign_in(page, service, f"entity?id={client.mention('york0').entity}")
    page.get_by_role("button", name="Compare…").first.click()
    page.get_by_role("button", name="Compare with this").click()
    expect(page.get_by_text("These two mentions are in one entity.")).to_be_visible()
    page.get_by_label("Note").fill("mother and daughter")
    page.keyboard.press("Enter")
    page.get_by_role("button", name="Different").click()
    expect(page.get_by_text("These two mentions are in different entities.")).to_be_visible()
    assert [(d.kind, d.author) for d in client.decisions(mention="york0")] == [("different", "Ana")]

    page.goto(f"{service.url}/#/changes?from={before}&kind=merged")
    halves = re.compile(r"^divided \w+ (1 to Perpetua Wainscott \w+ ){2}")
    expect(page.get_by_role("row", name=halves)).to_be_visible()

    page.get_by_role("link", name="Decisions").click()
    row = page.locator("tr", has_text="mother and daughter")
    row.get_by_role("button", name="Revoke").click()
    expect(row).to_contain_text("revokedby Ana")
    eventually(lambda: client.mention("york0").entity == client.mention("york1").entity)


def test_same_says_so_when_it_moves_a_mention_and_merges_no_entities(
    page: Page, service: Service, client: Client
) -> None:
    hull = {"DOB": "1950-02-03", "identifier": "QA7718203"}
    bath = {"birth_date": "1991-11-27", "identifier": "TB3904551"}
    sides = {"hull": hull, "bath": bath}
    client.ingest(
        [Mention(f"{side}{i}", "person", "Leofric Ansty", attrs) for side, attrs in sides.items() for i in range(12)],
        wait=True,
    )
    sign_in(page, service, "compare?a=hull0&b=bath0")
    expect(page.get_by_role("row", name="Birth date 1950-02-03 1991-11-27")).to_be_visible()
    page.get_by_role("button", name="Same").click()
    expect(page.get_by_text("Their entities were not merged.")).to_be_visible()
    assert client.mention("hull1").entity != client.mention("bath1").entity

    page.get_by_role("button", name="Merge their entities").click()
    expect(page.get_by_text("24 mentions, as of epoch")).to_be_visible()
    assert client.entity(client.mention("hull1").entity).size == 24


def test_the_filings_that_do_not_belong_are_those_that_leave(page: Page, service: Service, client: Client) -> None:
    attrs = {"birth_date": "1966-06-16", "identifier": "PW5520318"}
    client.ingest([Mention(f"ely{i}", "person", "Godiva Thrale", attrs) for i in range(30)], wait=True)
    sign_in(page, service, "compare?a=ely0&b=ely1")
    page.get_by_role("button", name="Remove the first").click()
    expect(page.get_by_text("are in different entities")).to_be_visible()
    rest = client.entity(client.mention("ely1").entity)
    assert rest.size == 29

    page.goto(f"{service.url}/#/entity?id={rest.id}")
    page.get_by_role("button", name="Does not belong").first.click()
    page.get_by_role("link", name="Next").click()
    expect(page.get_by_role("link", name="Previous")).to_be_visible()
    page.get_by_role("button", name="Does not belong").first.click()
    expect(page.get_by_text("2 filings marked")).to_be_visible()
    page.get_by_role("button", name="Remove from this entity").click()
    expect(page.locator(".heading")).to_contain_text("27 mentions")

    page.get_by_role("link", name="Decisions").click()
    page.locator("tr", has_text="29 mentions, as of").get_by_role("button", name="Revoke").click()
    eventually(lambda: client.entity(rest.id).size == 29)


def test_contradictory_decisions_are_shown_together(page: Page, service: Service, client: Client) -> None:
    client.ingest([Mention(id, "person", f"Crispin {id}") for id in ("Abernathy", "Zelenko")], wait=True)
    client.decide("same", "Abernathy", "Zelenko", note="first opinion")
    client.decide("different", "Abernathy", "Zelenko", note="second opinion")
    eventually(lambda: len(list(client.decisions(mention="Zelenko", status="contradicted"))) == 2)
    sign_in(page, service, "operations")
    page.get_by_role("link", name="decisions are contradicted").click()
    page.locator("tr", has_text="first opinion").get_by_role("link", name="against 1 other").click()
    expect(page.locator("section", has_text="It cannot hold together")).to_contain_text("second opinion")


def test_operators_see_each_round_and_the_nodes(
    page: Page, service: Service, client: Client, request: pytest.FixtureRequest
) -> None:
    sign_in(page, service, "operations?epoch=1")
    expect(page.locator(".tiles")).to_contain_text(f"{client.snapshot().mentions:,}")
    figures = r"\+[\d,]+ [\d.]+%\s*of [\d,]+ [\d,]+ [\d.]+ [kM]B [\d.]+ m?s shard \d+"
    first_round = page.get_by_role("row", name="Round 1")
    expect(first_round).to_have_accessible_name(re.compile(figures))
    expect(page.get_by_role("row", name=re.compile(r"^node\d.* up "))).to_have_count(
        request.config.getoption("--nodes")
    )


def test_an_unknown_id_an_expired_cursor_and_a_service_that_is_gone_are_explained(page: Page, tmp_path: Path) -> None:
    with started(tmp_path, retention=0) as service:
        client = Client(service.url, service.token)
        client.ingest([Mention(f"m{i}", "person", "Ann Lee", LEEDS) for i in range(30)], wait=True)
        sign_in(page, service, "entity?id=e0000000000")
        expect(page.get_by_role("alert")).to_contain_text("has nothing with this id")

        page.goto(f"{service.url}/#/entity?id={client.mention('m0').entity}")
        expect(page.get_by_text("1–25 of 30")).to_be_visible()
        epoch = client.snapshot().epoch
        client.ingest([Mention("later", "person", "Bo Day")], wait=True)
        eventually(lambda: service.status_of(f"/v1/snapshots/{epoch}") == 410)
        page.get_by_role("link", name="Next").click()
        page.get_by_role("link", name="Start again from the newest").click()
        expect(page.get_by_text("1–25 of 30")).to_be_visible()

    page.get_by_role("button", name="Download CSV").click()
    expect(page.get_by_role("alert")).to_have_text("Nothing was saved. The service did not answer.")
    page.get_by_role("link", name="Next").click()
    expect(page.get_by_role("alert")).to_contain_text("Nothing is lost, and this page tries again by itself.")


def test_compare_calls_equal_only_what_is(page: Page, service: Service, client: Client) -> None:
    one = {"birth_date": "1/11/1971", "address": "1-12 High St", "city": "St. Étienne", "ShareClass": "A"}
    other = {"birth_date": "11/1/1971", "address": "112 High St", "city": "st etienne", "share_class": "B"}
    client.ingest(
        [Mention("ram", "person", "राम कुमार", one), Mention("roma", "person", "रोमा कुमारी", other)], wait=True
    )
    sign_in(page, service, "compare?a=ram&b=roma")
    expect(page.locator(".comparison").get_by_text("differs", exact=True)).to_have_count(4)
    expect(page.get_by_role("row", name="City").get_by_text("equal", exact=True)).to_be_visible()


def test_compare_heeds_every_sign_of_an_internet_address(page: Page, service: Service, client: Client) -> None:
    one = {"email": "ann.lee@x", "website": "ann.lee.example", "contact": "Ann@X.example"}
    other = {"email": "ann-lee@x", "website": "ann-lee.example", "contact": "ann@x.example"}
    client.ingest([Mention("dot", "person", "Ann Lee", one), Mention("dash", "person", "Ann-Lee", other)], wait=True)
    sign_in(page, service, "compare?a=dot&b=dash")
    expect(page.locator(".comparison").get_by_text("differs", exact=True)).to_have_count(2)
    expect(page.locator(".comparison").get_by_text("equal", exact=True)).to_have_count(2)


def test_compare_shows_a_decision_beyond_the_first_page_and_knows_when_it_cannot_know(
    page: Page, service: Service, client: Client
) -> None:
    ids = [f"ruled{n}" for n in range(102)]
    client.ingest([Mention(id, "person", f"Ruled {id}") for id in ids], wait=True)
    for other in ids[1:]:
        client.decide("different", ids[0], other)
    eventually(lambda: len(list(client.decisions(mention=ids[0]))) == 101)
    sign_in(page, service, "compare?a=ruled0&b=ruled1")
    expect(page.get_by_text("Decided so far")).to_be_visible()
    for decision in list(client.decisions(mention=ids[0])):
        client.revoke(decision.id)

    statuses = iter([504, 429, 429])
    page.route("**/v1/decisions?ticket=*", lambda route: route.fulfill(status=next(statuses), json={"detail": "No."}))
    page.get_by_role("button", name="Same").click()
    expect(page.get_by_text("It may or may not be saved")).to_be_visible()


def test_a_decision_that_is_revoked_on_a_later_page_shows_as_revoked(
    page: Page, service: Service, client: Client
) -> None:
    ids = [f"paged{n}" for n in range(22)]
    client.ingest([Mention(id, "person", f"Paged {id}") for id in ids], wait=True)
    for other in ids[1:]:
        client.decide("different", ids[0], other, note=f"about {other}.")
    eventually(lambda: len(list(client.decisions(mention=ids[0]))) == 21)
    sign_in(page, service, "decisions")
    page.get_by_role("link", name="Next").click()
    expect(page.get_by_role("link", name="Previous")).to_be_visible()
    row = page.locator("tr", has_text="about paged1.")
    row.get_by_role("button", name="Revoke").click()
    expect(row).to_contain_text("revokedby Ana")
    page.reload()
    expect(row).to_contain_text("revokedby Ana")


def test_a_mention_that_a_decision_keeps_out_says_so_among_many_namesakes(
    page: Page, service: Service, client: Client
) -> None:
    def filing(id: str, n: int) -> Mention:
        attrs = {"birth_date": f"19{20 + 9 * n}-0{n + 1}-1{n}", "identifier": f"{7919 * (n + 3) ** 5}"}
        return Mention(id, "person", "Oswin Thackeray", attrs)

    client.ingest([filing("kept", 0), filing("out", 0), *(filing(f"other{n}", n) for n in range(1, 8))], wait=True)
    assert client.mention("kept").entity == client.mention("out").entity
    client.decide("different", "kept", "out")
    eventually(lambda: client.mention("kept").entity != client.mention("out").entity)
    sign_in(page, service, "mention?id=out")
    why = page.locator("section", has_text="Why it stands alone")
    expect(why).to_contain_text("decision keeps it out of Oswin Thackeray")
    expect(why.get_by_role("link")).to_have_attribute("href", f"#/entity?id={client.mention('kept').entity}")


def test_signing_out_ends_the_session_in_every_tab(page: Page, service: Service) -> None:
    page.goto(service.url)
    page.get_by_label("Stay signed in").check()
    page.get_by_label("Your name").focus()
    fill_in(page, "Ana", service.token)
    expect(page.get_by_role("searchbox")).to_be_visible()
    second = page.context.new_page()
    second.goto(f"{service.url}/#/search?name=Perpetua+Wainscott")
    expect(second.get_by_text("1944-12-21").first).to_be_visible()

    page.get_by_role("button", name="Sign out").click()
    expect(second.get_by_role("heading", name="Sign in")).to_be_visible()
    second.goto(f"{service.url}/#/decisions")
    expect(second.get_by_role("heading", name="Sign in")).to_be_visible()


def test_one_node_of_three_that_stays_down_is_named_and_explained(page: Page, tmp_path: Path) -> None:
    with started(tmp_path, nodes=3, options=("--lost-after", 5)) as first:
        Client(first.url, first.token, retry_for=300).ingest(
            [Mention(id, "person", "Ann Lee") for id in "ab"], wait=True
        )
        leader = json.loads(first.run("status", "--json").stdout)["distributor"]["leader"]
        nodes = {node["id"]: node for node in json.loads((tmp_path / "cluster.json").read_text())["nodes"]}
        os.killpg(nodes.pop(leader)["pid"], signal.SIGKILL)
        survivor = next(iter(nodes.values()))
        service = Service(survivor["url"], first.token)
        eventually(lambda: any("no longer a member" in log.read_text() for log in tmp_path.glob("*/logs/voter*.log")))

        sign_in(page, service, "compare?a=a&b=b")
        page.get_by_role("button", name="Different").click()
        expect(page.get_by_role("alert")).to_have_text(
            "The service cannot take decisions just now. Nothing was saved. Try again later."
        )

        def during_an_election(route: Route) -> None:
            response = route.fetch()
            route.fulfill(response=response, json=response.json() | {"distributor": None})

        page.route("**/v1/status", during_an_election)
        page.get_by_role("link", name="Operations").click()
        expect(page.get_by_role("heading", name="3 nodes")).to_be_visible()
        expect(page.get_by_role("row", name=re.compile(f"^{leader} .* down"))).to_be_visible()
        expect(page.locator("main")).to_contain_text(re.compile(f"Down: {leader}.*start the node again.*are refused"))
        expect(page.locator("main")).not_to_contain_text(re.compile("Ingest and queries go on|until they are rebuilt"))
        page.unroute_all(behavior="wait")
        assert re.search(f"NODES DOWN +{leader}", service.run("status").stdout)
        refused = coref("cluster", "drain", "--dir", survivor["data"], "--id", leader, expect=2)
        assert "Add a node first" in refused.stderr

        coref("cluster", "up", "--dir", tmp_path)
        expect(page.get_by_role("row", name=re.compile(r"^node\d.* up "))).to_have_count(3)
        assert not list(Client(service.url, service.token, retry_for=300).decisions())


def test_an_id_of_dots_can_be_opened(page: Page, service: Service, client: Client) -> None:
    client.ingest([Mention(".", "person", "Dorothea Dotworth"), Mention("..", "person", "Dunstan Dotby")], wait=True)
    sign_in(page, service, "compare?a=.&b=..")
    expect(page.get_by_role("row", name="Dorothea Dotworth Dunstan Dotby").first).to_be_visible()


def test_a_second_search_is_by_the_same_kind_of_value(page: Page, service: Service) -> None:
    sign_in(page, service)
    page.get_by_label("Search by").select_option(label="Identifier")
    for attrs in (LEEDS, YORK):
        page.get_by_role("searchbox").fill(attrs["identifier"])
        page.keyboard.press("Enter")
        expect(page.get_by_role("link", name=f"Remove Identifier: {attrs['identifier']}")).to_be_visible()
        expect(page.locator("tbody")).to_contain_text(attrs["identifier"])


def test_a_range_of_changes_that_ends_before_it_begins_is_refused_beside_the_form(page: Page, service: Service) -> None:
    sign_in(page, service, "changes")
    page.get_by_label("up to").fill("2001-01-01T00:00")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("form").get_by_text("“Up to” is before “From”")).to_be_visible()
    page.get_by_label("up to").fill("")
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_text("“Up to” is before “From”")).to_be_hidden()
    expect(page.get_by_role("heading", name=re.compile("Changes since"))).to_be_visible()


def test_a_range_of_changes_includes_its_last_minute(page: Page, service: Service, client: Client) -> None:
    client.ingest([Mention("last-minute", "person", "Minna Lastworthy")], wait=True)
    created = client.history("last-minute").stays[0].time.astimezone()
    sign_in(page, service, f"changes?from={client.history('last-minute').stays[0].epoch - 1}")
    page.get_by_label("From").fill(f"{created - timedelta(days=1):%Y-%m-%dT%H:%M}")
    page.get_by_label("up to").fill(f"{created:%Y-%m-%dT%H:%M}")
    with page.expect_response(re.compile(r"/v1/changes\?.*to=\d{4}-")) as listed:
        page.get_by_role("button", name="Show", exact=True).click()
    assert listed.value.json()["to"] >= client.history("last-minute").stays[0].epoch
    expect(page.get_by_label("up to")).to_have_value(f"{created:%Y-%m-%dT%H:%M}")


def test_a_timeline_says_which_filings_it_cannot_order(page: Page, service: Service, client: Client) -> None:
    def filing(id: str, date: str | None) -> Mention:
        return Mention(
            id, "person", "Tamsin Undercroft", {"birth_date": "1958-08-18", "identifier": "UD4410"}, date=date
        )

    client.ingest([filing("undated1", None), filing("undated2", "soon")], wait=True)
    sign_in(page, service, f"entity?id={client.mention('undated1').entity}&order=date")
    expect(page.get_by_text("None of these filings has a date")).to_be_visible()
    client.ingest([filing("undated3", "2020-01-02")], wait=True)
    page.get_by_role("link", name="Dossier").click()
    expect(page.get_by_text(re.compile("without a date come last.*2 of 3"))).to_be_visible()


def test_all_filings_that_two_entities_share_are_listed(page: Page, service: Service, client: Client) -> None:
    parties = {"Sabine Sharewell": "SH1002003", "Tobias Twinning": "TW9008007"}
    client.ingest(
        [
            Mention(f"{number}-{n}", "person", name, {"identifier": number}, f"shared-{n}")
            for name, number in parties.items()
            for n in range(17)
        ],
        wait=True,
    )
    sign_in(page, service, f"links?id={client.mention('SH1002003-0').entity}")
    page.get_by_role("link", name="and 14 more").click()
    expect(page.get_by_text("Both are named in 17 filings").get_by_role("link")).to_have_count(17)


def test_operations_says_so_while_its_node_hangs(page: Page, service: Service) -> None:
    sign_in(page, service, "operations")
    expect(page.get_by_text("Kept up to date")).to_be_visible()
    held: list[Route] = []
    page.route("**/v1/status", lambda route: held.append(route))
    expect(page.get_by_role("alert")).to_contain_text("This node has not answered since")
    assert len(held) == 1, "the warning came only after the first try had been given up"
    expect(page.locator(".good")).to_have_count(0)
    expect(page.get_by_text("Kept up to date")).to_have_count(0)

    held[0].continue_()
    page.unroute("**/v1/status")
    expect(page.get_by_text("Kept up to date")).to_be_visible()
    expect(page.get_by_text("has not answered")).to_have_count(0)


def added_node(last: dict, folder: Path) -> AbstractContextManager[None]:
    """One like the cluster's last node, on the next ports."""
    settings = json.loads(Path(last["command"][-1]).read_text())
    port = int(settings["address"].split(":")[1]) + 16
    own = {"id": folder.name, "dir": str(folder), "address": f"127.0.0.1:{port}"}
    folder.with_suffix(".json").write_text(json.dumps(settings | own))
    return daemon(port, *last["command"][:-1], folder.with_suffix(".json"))


def test_the_advice_for_a_lost_node_of_three_brings_writes_back(page: Page, tmp_path: Path) -> None:
    with started(tmp_path, nodes=3, options=("--lost-after", 5)) as service:
        client = Client(service.url, service.token, retry_for=300)
        client.ingest([Mention("before", "person", "Ann Lee")], wait=True)
        first, _, lost = json.loads((tmp_path / "cluster.json").read_text())["nodes"]
        os.killpg(lost["pid"], signal.SIGKILL)
        sign_in(page, service, "operations")
        advice = page.get_by_role("alert").filter(has_text="declare-lost")
        expect(advice).to_be_visible()
        expect(page.locator("main")).not_to_contain_text("cluster drain")

        with added_node(lost, tmp_path / "spare"):
            expect(page.get_by_role("row", name="spare")).to_be_visible()
            drain = ("cluster", "drain", "--dir", first["data"], "--id", lost["id"])
            assert "declare-lost" in coref(*drain, expect=1).stderr.splitlines()[-1]
            [command] = re.findall("`coref (.*) DIR`", advice.inner_text())
            coref(*command.split(), first["data"])
            client.ingest([Mention("after", "person", "Bo Day")], wait=True)
            coref(*drain)
            expect(page.get_by_text("The cluster is fully replicated")).to_be_visible()


def one_entity_of_two(client: Client, name: str, number: str) -> str:
    """Two filings that are one entity, and differ in their towns. Returns its id."""
    attrs = {"birth_date": "1962-07-14", "identifier": number}
    client.ingest(
        [Mention(f"{number}-{town}", "person", name, attrs | {"city": town}) for town in ("Hove", "Ely")], wait=True
    )
    [entity] = {client.mention(f"{number}-{town}").entity for town in ("Hove", "Ely")}
    return entity


@pytest.mark.parametrize(
    ("name", "removed", "kept"), [("Marisa Okonedo", "Hove", "Ely"), ("Odile Farquhar", "Ely", "Hove")]
)
def test_an_analyst_stays_on_the_filing_that_she_kept_and_the_old_link_offers_both(
    page: Page, service: Service, client: Client, name: str, removed: str, kept: str
) -> None:
    number = f"{name[:3].upper()}7710{len(removed)}"
    old = one_entity_of_two(client, name, number)
    before = client.snapshot().epoch
    sign_in(page, service, f"entity?id={old}")
    page.locator("li[data-row]", has_text=removed).get_by_role("button", name="Does not belong").click()
    page.get_by_role("button", name="Remove from this entity").click()
    expect(page.locator(".heading")).to_contain_text("1 mention ")
    expect(page.locator("article")).to_contain_text(f"{number}-{kept}")

    page.goto(f"{service.url}/#/dossier?id={old}")
    expect(page.get_by_role("heading", name="Which one do you mean?")).to_be_visible()
    expect(page.locator("li[data-row]")).to_have_count(2)
    page.locator("li[data-row]", has_text=removed).get_by_role("link", name=name).click()
    expect(page.locator(".heading")).to_contain_text(f"Dossier: {name}")
    expect(page.locator("main")).not_to_contain_text(kept)

    page.goto(f"{service.url}/#/links?id={client.mention('leeds5').entity}&shared_with={old}")
    page.locator("li[data-row]", has_text=kept).get_by_role("link", name=name).click()
    expect(page.locator(".heading")).to_contain_text(f"Perpetua Wainscott and {name}")

    page.goto(f"{service.url}/#/changes?from={before}")
    expect(page.get_by_role("row", name=re.compile(f"^divided {old}"))).to_be_visible()
    page.get_by_role("link", name="Old ids (1)").click()
    expect(page.get_by_role("row", name=re.compile(f"^ambiguous {old}.*{name}.*{name}"))).to_be_visible()


def test_each_link_opens_its_own_person_again_once_a_merge_is_revoked(
    page: Page, service: Service, client: Client
) -> None:
    sizes = {"Agnes Overbury": 5, "Bertram Kettlewell": 2}
    client.ingest(
        [
            Mention(f"{name}{n}", "person", name, {"identifier": f"RV88{size}014"})
            for name, size in sizes.items()
            for n in range(size)
        ],
        wait=True,
    )
    large, small = (client.entity(client.mention(f"{name}0").entity) for name in sizes)
    merge = client.merge(large, small)
    eventually(lambda: client.entity(small.id).size == 7)
    merged = client.snapshot().epoch
    client.revoke(merge.id)
    eventually(lambda: client.entity(large.id).size == 5)

    sign_in(page, service, f"entity?id={small.id}")
    expect(page.locator(".heading")).to_contain_text(f"Bertram KettlewellPerson · 2 mentions · {small.id}")
    expect(page.get_by_text("has been merged")).to_have_count(0)
    page.goto(f"{service.url}/#/changes?from={merged}&kind=restored")
    expect(page.get_by_role("row", name=re.compile("^restored Bertram Kettlewell"))).to_be_visible()
