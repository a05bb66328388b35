"""An analyst starts from a value, follows filings and links, and reads a profile, through each interface."""

import csv
import re
from collections.abc import Iterator
from datetime import date
from pathlib import Path

import pandas as pd
import pytest
from coref import BadInput, Client, Filings, Mention, Reason, Value, frames
from playwright.sync_api import Browser, Page, expect
from running import TIMEOUT_MILLIS, Service

MARKUP = "<img src=x onerror=alert(1)>/../?#%"
ISOLDE = {"birth_date": "1966-02-17", "identifier": "QK5518203"}
FIRM = {"identifier": "00417263", "address": "12 Mill Street"}


@pytest.fixture(scope="module", autouse=True)
def register(client: Client) -> None:
    home = {"phone": "+44 113 496 0123", "city": "Leeds"}
    client.ingest(
        [
            Mention("i/1", "person", "Isolde Pendragast", ISOLDE | home, "deed/1", date=date(2019, 5, 1)),
            Mention("i/2", "person", "PENDRAGAST, ISOLDE", ISOLDE | {"city": "LEEDS"}, MARKUP, date="7 March 2012"),
            Mention("i/3", "company", "Farrowgate Ltd", FIRM, "deed/1"),
            Mention("i/4", "company", "Farrowgate Ltd", FIRM, MARKUP),
            Mention("i/5", "company", "Farrowgate Ltd", FIRM, "deed/3"),
            Mention("i/6", "person", "Barnaby Thistlewood", {"birth_date": "1950-11-02"}, "deed/3"),
            *(
                Mention(f"shell{n}", "company", f"Shell {n} Ltd", {"address": "1 Agent Way", "identifier": f"S{n}7{n}"})
                for n in range(100, 230)
            ),
        ],
        wait=True,
    )


@pytest.fixture
def page(browser: Browser, service: Service) -> Iterator[Page]:
    troubles: list[str] = []
    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_MILLIS)
        page = context.new_page()
        page.on("pageerror", lambda error: troubles.append(str(error)))
        page.goto(service.url)
        page.get_by_label("Your name").fill("Ana")
        page.get_by_label("Token").fill(service.token)
        page.keyboard.press("Enter")
        yield page
    assert not troubles


def test_a_value_finds_its_holders_in_pages_with_a_total_and_reasons(client: Client, service: Service) -> None:
    [hit] = client.search(attrs={"Telephone": "0113 496 0123"})
    assert (hit.id, hit.matched) == (client.mention("i/1").entity, [Reason("phone", "+44 113 496 0123", 1)])
    holders = {client.mention(f"shell{n}").entity for n in range(100, 230)}
    hits = client.search(attrs={"address": "1 AGENT WAY"}, limit=1000)
    assert sorted(hit.id for hit in hits) == sorted(holders)
    assert (hits.total, hits.total_is_exact) == (len(holders), True) and len(holders) > 100
    with pytest.raises(BadInput, match="give a name"):
        client.search(attrs={"city": "Leeds"})
    assert "matched by address: 12 Mill Street" in service.run("search", "--attr", "address=12 mill st.").stdout
    assert f"(the best of {len(holders)})" in service.run("search", "--attr", "address=1 Agent Way").stdout


def test_filings_lead_to_links_and_dates_to_a_profile(client: Client) -> None:
    isolde, firm, barnaby = (client.mention(id).entity for id in ("i/1", "i/3", "i/6"))
    assert [(named.mention.id, named.entity) for named in client.document(MARKUP)] == [("i/2", isolde), ("i/4", firm)]
    assert [(link.entity.id, link.count) for link in client.links(firm).links] == [(isolde, 2), (barnaby, 1)]
    assert client.links(firm, type="company").links == []
    [shared] = client.links(isolde, shared_with=barnaby).links
    assert (shared.entity.id, shared.shared_with) == (firm, Filings(1, ["deed/3"]))
    profile = client.profile(isolde)
    assert profile.names == [Value("Isolde Pendragast", 2, "2012-03-07", "2019-05-01")]
    assert profile.attrs["city"] == [Value("Leeds", 2, "2012-03-07", "2019-05-01")]
    assert [(it.id, it.date) for it in client.timeline(isolde)] == [("i/2", "7 March 2012"), ("i/1", "2019-05-01")]


def test_a_tables_date_is_that_of_the_filing(client: Client, service: Service, tmp_path: Path) -> None:
    (tmp_path / "dated.csv").write_text("id,type,name,Date,city\ndated,person,Orsolya Brackenridge,2020-01-31,York\n")
    service.run("ingest", tmp_path / "dated.csv", "--wait")
    mention = client.mention("dated").mention
    assert (mention.date, mention.attrs) == ("2020-01-31", {"city": "York"})


def test_a_list_is_screened_by_names_and_values_and_not_stored(
    client: Client, service: Service, tmp_path: Path
) -> None:
    rows, out = tmp_path / "list.csv", tmp_path / "hits.csv"
    rows.write_text(
        "id,name,dob,phone\n"
        "sure,Isolde Pendragast,1966-02-17,\n"
        'alias,"PENDRAGAST-WHITMORE, Ysolde Anne",,\n'
        "value,Qwxz Vvkj,,0113 496 0123\n"
        "=nobody,@Zzyzx Qqqj,,\n" + "".join(f"r{n},Barnaby Thistelwood,,\n" for n in range(1100))
    )
    isolde, before = client.mention("i/1").entity, client.snapshot().mentions
    screened = client.match(frames.mentions(pd.read_csv(rows, dtype=str), type="person"), limit=1)
    assert [[match.entity.id for match in row.matches] for row in screened[:4]] == [[isolde]] * 3 + [[]]
    sure, alias = screened[0].matches[0], screened[1].matches[0]
    assert (sure.name_score, sure.confidence) == (100, 0.99) and alias.name_score < 100 and alias.confidence < 0.99
    assert screened[-1].matches[0].entity.id == client.mention("i/6").entity

    service.run("match", rows, "--type", "person", "--limit", 1, "--out", out)
    table = list(csv.DictReader(out.read_text().splitlines()))
    assert [line["entity"] for line in table] == [row.matches[0].entity.id if row.matches else "" for row in screened]
    assert (table[3]["id"], table[3]["name"]) == ("'=nobody", "'@Zzyzx Qqqj")
    assert client.snapshot().mentions == before

    with pytest.raises(BadInput, match="index 300"):
        client.match([Mention("a", "person", "Ann Lee")] * 300 + [Mention("b", "person", "")])
    rows.write_text("id,name\n1,Ann Lee\n2,\n")
    service.run("match", rows, "--type", "person", "--out", tmp_path / "none.ndjson", expect=2)
    assert not (tmp_path / "none.ndjson").exists()


def test_the_pages_lead_from_a_phone_number_to_a_dossier(page: Page) -> None:
    def follow(link: str, heading: str) -> None:
        page.get_by_role("link", name=link, exact=True).first.click()
        expect(page.get_by_role("heading", name=heading, exact=True)).to_be_visible()
        expect(page.locator("main img")).to_have_count(0)

    def search(by: str, value: str) -> None:
        page.get_by_label("Search by").select_option(label=by)
        page.get_by_role("searchbox").fill(value)
        page.keyboard.press("Enter")

    search("Address", "1 agent way")
    page.get_by_role("link", name="Next").click()
    expect(page.get_by_text(re.compile(r"26–50 of 1\d\d"))).to_be_visible()
    search("Phone", "01134960123")
    expect(page.locator("tbody tr")).to_contain_text(["+44 113 496 0123"])
    page.locator("tbody a").first.click()
    follow(MARKUP, "Whom it names")
    expect(page.locator("mark")).to_have_text(["PENDRAGAST, ISOLDE", "Farrowgate Ltd"])
    follow("Open entity", "At a glance")
    follow("Timeline", "Filings")
    expect(page.locator("article header")).to_contain_text(["7 March 2012", "2019-05-01"])
    follow("Links", "Links")
    follow("What they share", "Linked to both")
    expect(page.get_by_text("Both are named in 2 filings")).to_be_visible()
    page.locator(".heading a").first.click()
    follow("Dossier", "Best record")
    expect(page.get_by_role("row", name="City Leeds 2 2012-03-07 2019-05-01")).to_be_visible()
    page.emulate_media(media="print")
    expect(page.get_by_role("button", name="Print")).to_be_hidden()
    expect(page.get_by_role("link", name="Farrowgate Ltd")).to_be_visible()
