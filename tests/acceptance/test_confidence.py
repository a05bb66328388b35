"""Confidence, suggestions, strictness and learning from answers, through each interface."""

import csv
import json
import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import parse_qs

import pandas as pd
import pytest
from coref import BadInput, Client, Mention, NotFound, Reason, Refused
from playwright.sync_api import Browser, Locator, Page, Route, expect
from running import TIMEOUT_MILLIS, Service, coref, eventually, started

MARKUP = "<img src=x onerror=alert(1)>"
HOME = {"address": "17 Quarrendon Lane", "email": "ysolde@quarrendon.example", "phone": "+44 113 496 0777"}


@pytest.fixture(scope="module")
def corpus(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("confidence") / "corpus"
    coref("generate", "--mentions", 3000, "--out", folder)
    return folder


@pytest.fixture(scope="module")
def service(request: pytest.FixtureRequest, corpus: Path) -> Iterator[Service]:
    """One of its own, since these tests change its model."""
    with started(corpus.parent / "data", request.config.getoption("--nodes")) as running:
        running.run("ingest", corpus / "base.ndjson", "--wait")
        yield running


@pytest.fixture(scope="module")
def client(service: Service) -> Client:
    client = Client(service.url, service.token, retry_for=300)
    born = {"y1": "1951-03-04", "y2": "1951-03-04", "y3": "1951-03-04"}
    ysolde = [
        Mention(id, "person", "Ysolde Quarrendon", HOME | {"birth_date": born[id], "note": MARKUP}) for id in born
    ]
    other = Mention("other", "person", "Ysolde Quarrendon", {"birth_date": "1983-11-27"})
    client.ingest([*ysolde, other], wait=True)
    return client


@pytest.fixture
def page(browser: Browser, service: Service) -> Iterator[Page]:
    troubles: list[str] = []
    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_MILLIS)
        page = context.new_page()
        page.on("pageerror", lambda error: troubles.append(str(error)))
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(service.url)
        page.get_by_label("Your name").fill("Ana")
        page.get_by_label("Token").fill(service.token)
        page.keyboard.press("Enter")
        expect(page.get_by_role("button", name="Sign out")).to_be_visible()
        yield page
    assert not troubles


def table(path: Path) -> dict[str, list[str]]:
    return {id: rest for id, *rest in (line.split("\t") for line in path.read_text().splitlines())}


def answer_as_excel_saves(questions: Path, corpus: Path, out: Path) -> None:
    truth = table(corpus / "truth.tsv")
    with questions.open(encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    with out.open("w", encoding="cp1252", errors="replace", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), delimiter=";")
        writer.writeheader()
        writer.writerow(rows[0])
        writer.writerows(
            row | {"same": "Yes" if truth[row["first_id"]] == truth[row["second_id"]] else "no "} for row in rows[1:]
        )


def test_an_explanation_has_a_confidence_and_the_shared_values(client: Client) -> None:
    why = client.explain("y1")
    assert why.confidence == 0.99
    assert Reason("phone", HOME["phone"], 2) in why.matched
    assert (client.explain("other").confidence, client.explain("other").matched) == (None, [])


def test_the_queue_lists_each_suggestion_once_whatever_the_size_of_its_pages(client: Client, service: Service) -> None:
    queue = list(client.suggestions())
    pairs = [frozenset(entity.id for entity in one.entities) for one in queue]
    assert {one.kind for one in queue} == {"same", "different"} and len(set(pairs)) == len(pairs)
    printed = service.run("suggestions", "--limit", len(queue) - 1).stdout.splitlines()
    assert [json.loads(line)["mentions"] for line in printed] == [one.mentions for one in queue[:-1]]
    cut = next(one for one in queue if one.kind == "different")
    assert cut in client.suggestions(cut.entities[0].id)
    assert {client.mention(id).entity for id in cut.apart} == {cut.entities[0].id}
    assert all(client.explain(id).confidence < 0.96 for id in cut.apart)
    with pytest.raises(NotFound):
        next(client.suggestions("nobody"))


def test_an_analyst_follows_a_suggestion_to_a_decision_that_ends_it(
    page: Page, client: Client, service: Service
) -> None:
    page.goto(f"{service.url}/#/mention?id=y1")
    expect(page.get_by_text("very likely: 99%")).to_be_visible()
    expect(page.get_by_label("Shared values")).to_contain_text(MARKUP)
    page.get_by_role("link", name="Review").click()
    expect(page.get_by_role("link", name="Decide").first).to_be_visible()
    entity = client.mention("y1").entity
    page.goto(f"{service.url}/#/entity?id={entity}")
    expect(page.get_by_role("heading", name="Possibly the same")).to_be_visible()
    page.get_by_role("link", name="Decide").click()
    page.get_by_role("button", name="Different", exact=True).click()
    eventually(lambda: not list(client.suggestions(entity)))


def test_an_analyst_accepts_a_suggestion_of_the_queue_with_one_press(page: Page, client: Client) -> None:
    page.get_by_role("link", name="Review").click()
    page.get_by_role("button", name="Merge").first.wait_for()
    page.evaluate("window.confirm = () => true")
    page.get_by_role("button", name="Merge").first.click()
    expect(page.get_by_role("link", name="See the entity")).to_be_visible()
    decision = next(client.decisions())
    [merged] = {client.entity(id).id for id in decision.entities}
    assert "different" not in [suggestion.kind for suggestion in client.suggestions(merged)]
    client.revoke(decision.id)
    eventually(lambda: client.entity(merged).size < decision.bound)


def first_merge_of_the_queue(page: Page) -> Locator:
    return page.locator("li[data-row]").filter(has_text="The same:").first


def compared_in(row: Locator) -> list[str]:
    query = parse_qs(row.get_by_role("link", name="Decide").get_attribute("href").split("?")[1])
    return query["a"] + query["b"]


def undo(client: Client, decision_id: str) -> None:
    client.revoke(decision_id)
    eventually(lambda: next(client.decisions()).status == "revoked" and client.snapshot().settled)


def test_same_on_a_suggested_merge_joins_the_entities(page: Page, client: Client) -> None:
    page.get_by_role("link", name="Review").click()
    row = first_merge_of_the_queue(page)
    pair = compared_in(row)
    size = sum(client.entity(client.mention(id).entity).size for id in pair)
    row.get_by_role("link", name="Decide").click()
    page.get_by_role("button", name="Same", exact=True).click()
    expect(page.get_by_text("These two mentions are in one entity")).to_be_visible()
    decision = next(client.decisions())
    assert (decision.status, decision.bound) == ("held", size)
    undo(client, decision.id)


def test_a_suggestion_that_another_analyst_has_answered_is_refused_and_marked(page: Page, client: Client) -> None:
    page.get_by_role("link", name="Review").click()
    page.get_by_role("link", name="Next").click()
    expect(page.get_by_role("link", name="Previous")).to_be_visible()
    row = first_merge_of_the_queue(page)
    decision_id = client.decide("different", *compared_in(row)).id
    eventually(lambda: next(client.decisions()).id == decision_id)
    page.evaluate("window.confirm = () => true")
    row.get_by_role("button", name="Merge").click()
    expect(row).to_contain_text("Nothing was saved")
    assert next(client.decisions()).id == decision_id
    page.reload()
    expect(row).to_contain_text("no longer suggested")
    expect(page.get_by_role("link", name="Decide").first).to_be_visible()
    undo(client, decision_id)


def test_a_program_cannot_answer_a_suggestion_that_is_answered(client: Client) -> None:
    one = next(one for one in client.suggestions() if one.kind == "same")
    decision_id = client.decide("different", *one.mentions, suggestion=one.id).id
    with pytest.raises(Refused):
        client.merge(*one.entities, suggestion=one.id)
    eventually(lambda: decision_id in [decision.id for decision in client.decisions()])
    undo(client, decision_id)


def test_merge_is_refused_while_the_answer_of_another_analyst_waits_for_its_epoch(page: Page, client: Client) -> None:
    page.get_by_role("link", name="Review").click()
    row = first_merge_of_the_queue(page)
    pair, answers = compared_in(row), []

    def answer_first(route: Route) -> None:
        answers.append(client.decide("different", *pair).id)
        route.continue_()

    page.route("**/v1/decisions?ticket=*", answer_first)
    page.evaluate("window.confirm = () => true")
    row.get_by_role("button", name="Merge").click()
    expect(row).to_contain_text("Nothing was saved")
    eventually(lambda: [decision.id for decision in client.decisions()][:1] == answers)
    undo(client, answers[0])


def test_a_rejected_split_keeps_its_entity_whole_and_no_part_of_it_is_suggested_again(
    page: Page, client: Client, service: Service
) -> None:
    cut = max(client.suggestions(), key=lambda one: one.apart_size)
    [entity] = cut.entities
    assert cut.apart_size > 1
    page.goto(f"{service.url}/#/entity?id={entity.id}")
    page.locator("li[data-row]").filter(has_text="of somebody else").get_by_role("link", name="Decide").click()
    page.get_by_role("button", name="Same", exact=True).click()
    expect(page.get_by_text(f"All of {entity.id}")).to_be_visible()
    decision = next(client.decisions())
    assert (decision.status, decision.entities, decision.bound) == ("held", [entity.id], entity.size)
    assert {client.mention(id).entity for id in cut.apart} == {entity.id}
    assert "different" not in [one.kind for one in client.suggestions(entity.id)]
    undo(client, decision.id)


def test_a_suggested_split_shows_the_mentions_that_it_takes_out(page: Page, client: Client, service: Service) -> None:
    cut = max(client.suggestions(), key=lambda one: one.apart_size)
    page.goto(f"{service.url}/#/entity?id={cut.entities[0].id}")
    suggested = page.locator("li[data-row]").filter(has_text="of somebody else")
    suggested.get_by_text("what would be taken out").click()
    expect(suggested.locator(".filing")).to_contain_text(list(cut.apart[:25]))


def test_a_comparison_decides_on_each_entity_as_of_the_epoch_in_which_it_was_read(
    page: Page, client: Client, service: Service
) -> None:
    earlier = {"epoch": client.snapshot().epoch}
    client.ingest([Mention("late", "person", "Tobiah Wrenfield")], wait=True)
    page.route("**/v1/mentions/other", lambda route: route.fulfill(json=route.fetch().json() | earlier), times=1)
    page.goto(f"{service.url}/#/compare?a=other&b=late")
    page.get_by_role("button", name="Merge their entities").click()
    expect(page.get_by_text("These two mentions are in one entity")).to_be_visible()
    undo(client, next(client.decisions()).id)


def test_strictness_splits_entities_and_the_export_verifies(client: Client, service: Service, tmp_path: Path) -> None:
    before = client.snapshot().entities
    with pytest.raises(BadInput, match="from -4 to 8"):
        client.tune(strictness=9)
    assert "After the next refit" in service.run("tune", "--strictness", 6).stdout
    eventually(lambda: client.tuning().strictness == 6 and client.snapshot().settled)
    strict = client.snapshot().entities
    assert strict > before
    service.run("export", "--out", tmp_path / "export")
    coref("verify", tmp_path / "export")
    client.tune(strictness=0)
    eventually(lambda: client.tuning().strictness == 0 and client.snapshot().settled)
    assert abs(client.snapshot().entities - before) < (strict - before) / 4


def test_a_table_of_answers_scores_the_service(service: Service, corpus: Path, tmp_path: Path) -> None:
    service.run("questions", "--out", tmp_path / "q.csv", "--limit", 20)
    answer_as_excel_saves(tmp_path / "q.csv", corpus, tmp_path / "a.csv")
    pd.read_csv(tmp_path / "a.csv", sep=";", encoding="cp1252").to_excel(tmp_path / "a.xlsx")
    from_csv = service.run("evaluate", "--labels", tmp_path / "a.csv", "--encoding", "cp1252", "--json").stdout
    from_workbook = service.run("evaluate", "--labels", tmp_path / "a.xlsx", "--json").stdout
    assert json.loads(from_csv) | {"epoch": 0} == json.loads(from_workbook) | {"epoch": 0}
    assert 15 <= json.loads(from_csv)["pairs"] <= 19


def test_answers_in_a_table_teach_the_service_until_that_is_undone(
    client: Client, service: Service, corpus: Path, tmp_path: Path
) -> None:
    service.run("questions", "--out", tmp_path / "q.csv", "--limit", 40)
    assert "may hold answers" in service.run("questions", "--out", tmp_path / "q.csv", expect=2).stderr
    assert "no question is answered" in service.run("tune", "--labels", tmp_path / "q.csv", expect=2).stderr
    answer_as_excel_saves(tmp_path / "q.csv", corpus, tmp_path / "a.csv")
    assert "Of 39 answers" in service.run("tune", "--labels", tmp_path / "a.csv", "--dry-run").stdout
    assert "After the next refit" not in service.run("tune").stdout
    service.run("tune", "--labels", tmp_path / "a.csv")
    eventually(lambda: client.tuning().learned)
    service.run("export", "--out", tmp_path / "export")
    coref("verify", tmp_path / "export")
    service.run("tune", "--forget-labels")
    eventually(lambda: not client.tuning().learned)
    answers = {question.id: True for question in client.questions(5)}
    assert client.tune(answers=answers, dry_run=True)["effect"]["answers"] == 5


def test_a_dry_run_samples_only_for_those_who_may_export(client: Client, service: Service) -> None:
    before = client.tuning().strictness
    said = service.run("tune", "--strictness", 8, "--dry-run", "--sample", 1000).stdout
    mentions, now, then = map(int, re.findall(r"sample of (\d+) mentions has (\d+) entities, .* (\d+)", said)[0])
    assert now < then < mentions < 2000
    service.run("user", "set", "tia", "read,admin")
    tia = Service(service.url, service.run("token", "create", "tia").stdout.strip())
    said = tia.run("tune", "--strictness", 8, "--dry-run").stdout
    assert "No sample was tried" in said and " like " not in said
    assert "needs --dry-run" in service.run("tune", "--strictness", 8, "--sample", 10, expect=2).stderr
    assert "After the next refit" not in service.run("tune").stdout and client.tuning().strictness == before


def test_an_administrator_answers_on_the_page_sees_the_effect_and_undoes_it(page: Page, client: Client) -> None:
    page.get_by_role("link", name="Review").click()
    page.get_by_role("link", name="Teach the model").click()
    for number in range(3):
        page.get_by_label("Different").nth(number).check()
    page.get_by_label("Cannot tell").first.check()
    page.get_by_role("button", name="See the effect").click()
    expect(page.get_by_text(re.compile("Of 2 answers"))).to_be_visible()
    page.get_by_role("button", name="Learn from these").click()
    eventually(lambda: client.tuning().learned)
    page.get_by_role("button", name="Undo").click()
    eventually(lambda: not client.tuning().learned)


def answer(page: Page, numbers: range) -> None:
    for number in numbers:
        page.get_by_label("Different").nth(number).check()


def test_the_answers_that_were_given_after_a_preview_are_learned_too(page: Page, service: Service) -> None:
    page.goto(f"{service.url}/#/tuning")
    answer(page, range(2))
    page.get_by_role("button", name="See the effect").click()
    expect(page.get_by_text("Of 2 answers")).to_be_visible()
    answer(page, range(2, 5))
    expect(page.get_by_text("Of 5 answers")).to_be_visible()

    page.route("**/v1/tuning", lambda route: route.fulfill(json={}), times=1)
    with page.expect_request("**/v1/tuning") as sent:
        page.get_by_role("button", name="Learn from these").click()
    assert len(sent.value.post_data_json["answers"]) == 5


def test_answers_stay_with_the_user_who_gave_them(page: Page, service: Service) -> None:
    def change_to(name: str, token: str) -> None:
        page.get_by_role("button", name="Sign out").click()
        page.get_by_label("Your name").fill(name)
        page.get_by_label("Token").fill(token)
        page.keyboard.press("Enter")

    page.goto(f"{service.url}/#/tuning")
    answer(page, range(3))
    for name, token in ("Bo", service.token), ("Ana", service.run("token", "read").stdout.strip()):
        change_to(name, token)
        expect(page.get_by_text("holds 0 answers")).to_be_visible()
    change_to("Ana", service.token)
    expect(page.get_by_text("holds 3 answers")).to_be_visible()


def test_the_queue_does_not_offer_an_answered_suggestion_while_its_snapshot_is_the_newest(
    page: Page, client: Client, service: Service
) -> None:
    with page.expect_response("**/v1/suggestions?limit=*") as first:
        page.goto(f"{service.url}/#/review")
    queue = first.value.json()
    page.route("**/v1/suggestions?limit=*", lambda route: route.fulfill(json=queue))
    row = page.locator("li[data-row]").filter(has_text="The same:").first
    row.get_by_role("link", name="Decide").click()
    page.get_by_role("button", name="Different").click()
    expect(page.get_by_text("Decided so far")).to_be_visible()

    page.go_back()
    expect(row.locator(".actions")).to_have_text("answered")
    expect(page.locator(".heading")).not_to_contain_text("Large entities")
    undo(client, next(client.decisions()).id)


def test_resolve_gives_confidences_and_questions_and_learns_from_their_answers(corpus: Path, tmp_path: Path) -> None:
    common = ["resolve", corpus / "base.ndjson", "--shards", 4, "--out", tmp_path / "out.tsv"]
    coref(*common, "--confidence", "--questions", tmp_path / "q.csv", "--save-model", tmp_path / "model")
    found = pd.DataFrame(table(tmp_path / "out.tsv").values(), columns=["entity", "confidence"])
    assert ((found.confidence == "") == ~found.entity.duplicated(keep=False)).all()
    coref("evaluate", tmp_path / "out.tsv", tmp_path / "out.tsv")
    answer_as_excel_saves(tmp_path / "q.csv", corpus, tmp_path / "a.csv")
    again = ["--model", tmp_path / "model", "--labels", tmp_path / "a.csv", "--strictness", 8]
    assert "answers, the model gets" in coref(*common, *again).stderr
    assert len({entity for [entity] in table(tmp_path / "out.tsv").values()}) > found.entity.nunique()
