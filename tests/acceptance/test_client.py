"""The Python client, against the service, and through a proxy that fails in every way that the API allows."""

import dataclasses
import http.client
import ssl
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pandas as pd
import pytest
from coref import Ambiguous, BadInput, Client, Erased, Forked, Mention, NotFound, Refused, Unavailable, frames
from running import Service, eventually, started, unreachable_url


@contextmanager
def unreliable(service: Service, faults: list[str]) -> Iterator[str]:
    """A proxy whose next requests meet these faults, one each."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fault = faults.pop(0) if faults else "none"
            if fault.isdigit():
                self.answer(int(fault), {"Retry-After": "0"}, b"{}", whole=True)
                return
            if fault == "broken head":
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Ty")
                self.close_connection = True
                return
            upstream = http.client.HTTPConnection(urlsplit(service.url).netloc)
            upstream.request(self.command, self.path, body, {"Authorization": self.headers["Authorization"]})
            response = upstream.getresponse()
            headers = {"Coref-Gateway": "since restarted"} if fault == "restart" else dict(response.headers)
            if fault != "lost answer":
                self.answer(response.status, headers, response.read(), whole=fault != "broken stream")
            self.close_connection = True

        def answer(self, status: int, headers: dict[str, str], body: bytes, whole: bool) -> None:
            self.send_response_only(status)
            for name in headers.keys() & {"Coref-Gateway", "Retry-After"}:
                self.send_header(name, headers[name])
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            part = body if whole else body[: body.index(b"\n") + 1]
            self.wfile.write(b"%x\r\n%s\r\n%s" % (len(part), part, b"0\r\n\r\n" if whole else b""))

        do_GET = do_POST = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}"
        finally:
            proxy.shutdown()


def test_column_names_and_keys_mean_the_same_as_for_the_commands(client: Client) -> None:
    frame = pd.DataFrame({"Id": [7], "Type": ["Person"], "NAME": ["Ottoline Farquhar"], "Birth Date": ["19/04/1971"]})
    client.ingest(frames.mentions(frame, id_prefix="crm:"), wait=True)
    assert client.mention("crm:7").mention == Mention(
        "crm:7", "person", "Ottoline Farquhar", {"birth_date": "19/04/1971"}
    )
    assert len(client.search("Ottoline Farquhar", attrs={"DOB": "1971-04-19"})) == 1
    assert [mention.id for mention in frames.mentions(frame.drop(columns="Id"), number_rows=True, id_prefix="")] == [
        "0"
    ]


def test_a_data_frame_goes_in_and_comes_back_with_its_entities(client: Client) -> None:
    frame = pd.DataFrame(
        {
            "ref": ["py/1#a", "..", "py 3"],
            "first": ["Isolde", "Isolde", None],
            "last": ["Vantongeren", "Vantongeren", "Marchetti-Oyelaran"],
            "birth_date": pd.to_datetime(["1948-06-02", "1948-06-02", None]),
            "postcode": [9000, 9000, None],
            "associates": [["Ann Lee", "Bo Day"], [], None],
        }
    )
    mentions = frames.mentions(frame, type="person", columns={"id": "ref", "name": ["first", "last"]})
    assert client.ingest(mentions, wait=True) == 3

    attrs = {"birth_date": "1948-06-02", "postcode": "9000"}
    assert client.mention("..").mention == Mention("..", "person", "Isolde Vantongeren", attrs)
    [isolde] = client.search("vantongeren isolde", attrs={"associates": "Bo Day"})
    assert client.entity(isolde.id).size == 2
    assert set(frames.table(client.mentions_of(isolde.id)).postcode) == {"9000"}
    resolved = frame.merge(frames.assignments(client), left_on="ref", right_on="id")
    assert list(resolved.entity == isolde.id) == [True, True, False]


def test_a_missing_column_is_named_before_anything_is_sent() -> None:
    with pytest.raises(KeyError, match="no column 'last'. The columns are: id, surname"):
        frames.mentions(pd.DataFrame(columns=["id", "surname"]), type="person", columns={"name": "last"})


def test_a_follower_hears_of_an_erased_mention_and_of_a_fork(client: Client) -> None:
    attrs = {"birth_date": "1949-07-11", "identifier": "QQ5530917"}
    client.ingest([Mention(id, "person", "Ottoline Brack", attrs) for id in ("feed-a", "feed-b")], wait=True)
    last = client.snapshot()
    client.erase("feed-a")
    eventually(lambda: "feed-a" in [change.mention for change in client.changes(last.epoch, history=last.history)])
    with pytest.raises(Forked):
        list(client.changes(last.epoch, history="h1"))


def test_a_decision_splits_an_entity_and_shows_in_the_changes(client: Client) -> None:
    attrs = {"birth_date": "1952-01-30", "identifier": "QQ8812004"}
    client.ingest([Mention(id, "person", "Leopold Yarbrough", attrs) for id in ("py-a", "py-b")], wait=True)
    why = client.explain("py-a")
    assert why.gain == sum(why.terms.values()) > 0

    decision = client.decide("different", "py-a", "py-b", author="ana")
    eventually(lambda: [d.status for d in client.decisions(mention="py-a")] == ["held"])
    assert "py-b" in [other.mention for other in client.explain("py-a").alternatives]
    halves = {client.mention(id).entity: 1 for id in ("py-a", "py-b")}
    told = [(change.kind, change.into) for change in client.changes(why.epoch) if change.entity == why.entity]
    assert told == [("merged", halves), ("ambiguous", halves)]

    client.revoke(decision.id)
    eventually(lambda: client.mention("py-a").entity == client.mention("py-b").entity)


def test_an_erased_mention_is_gone_and_a_purge_ends(tmp_path: Path) -> None:
    """On a service of its own, since a purge retires the epochs that other tests read."""
    with started(tmp_path) as service:
        client = Client(service.url, service.token, retry_for=300)
        client.ingest([Mention(id, "person", "Ottoline Brandt") for id in ("gone", "gone/.2", "kept")], wait=True)

        client.erase("gone", reference="2027/17")
        service.run("erase", "gone/.2", "--wait")
        assert client.erasures_pending() > 0
        assert client.snapshot().mentions == 1
        with pytest.raises(Erased):
            client.mention("gone")
        with pytest.raises(NotFound):
            client.erase("never-sent")

        client.purge()
        eventually(lambda: client.erasures_pending() == 0)


def test_every_fault_is_outlasted_and_nothing_is_lost_or_doubled(service: Service, client: Client) -> None:
    before = client.snapshot().mentions
    faults = ["429", "503", "lost answer", "408", "restart"]
    with unreachable_url() as dead, unreliable(service, faults) as url:
        patient = Client([dead, url], service.token, retry_for=600)
        mentions = [{"id": f"retried-{i}", "type": "company", "name": f"Retried {i} Ltd"} for i in range(20)]
        assert patient.ingest(mentions, wait=True) == 20
        assert not faults
        assert client.snapshot().mentions == before + 20

        faults += ["none", "broken stream"]
        epoch = client.snapshot().epoch
        assert sorted(patient.assignments(epoch)) == sorted(client.assignments(epoch))
        assert not faults


def test_each_failure_has_its_own_error_and_says_what_to_do(service: Service, client: Client) -> None:
    with pytest.raises(BadInput, match='index 1: "type" is "vessel".* Nothing was stored'):
        client.ingest([Mention("refused", "person", "Ann Lee"), {"id": "x", "type": "vessel", "name": "Beagle"}])
    with pytest.raises(NotFound, match="has nothing with this id"):
        client.mention("refused")
    with pytest.raises(Refused, match="ask its operator"):
        Client(service.url, "guess").snapshot()
    with unreachable_url() as dead, pytest.raises(Unavailable, match="cannot be reached"):
        Client(dead, service.token, retry_for=0).snapshot()


def test_an_answer_that_breaks_off_in_its_head_is_tried_again(service: Service) -> None:
    with unreliable(service, ["broken head"]) as url:
        Client(url, service.token).snapshot()


def test_a_node_that_keeps_answering_429_is_left(service: Service) -> None:
    faults = ["429"] * 100
    with unreliable(service, faults) as full:
        for _ in range(12):
            Client([full, service.url], service.token).snapshot()
    assert len(faults) >= 100 - 12


def test_a_node_with_a_bad_certificate_is_left(service: Service, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse(connection: http.client.HTTPSConnection) -> None:
        raise ssl.SSLCertVerificationError

    monkeypatch.setattr(http.client.HTTPSConnection, "connect", refuse)
    for _ in range(20):
        Client(["https://127.0.0.1:1", service.url], service.token).snapshot()
    with pytest.raises(Unavailable, match="not trusted"):
        Client("https://127.0.0.1:1", service.token).snapshot()


def test_a_set_in_a_frame_has_one_order() -> None:
    names = [f"Ann Lee{n:02}" for n in range(20)]
    frame = pd.DataFrame({"id": ["1"], "type": ["person"], "name": ["Bo Day"], "associates": [set(names)]})
    assert next(iter(frames.mentions(frame))).attrs["associates"] == "; ".join(names)


def test_the_mentions_of_a_frame_can_be_sent_again(service: Service) -> None:
    mentions = frames.mentions(pd.DataFrame({"id": ["a", "b", "c"], "name": ["Ada", "Bo", "Cy"]}), type="person")
    assert next(iter(mentions)).id == "a"
    with unreliable(service, ["none", "503"]) as url, pytest.raises(Unavailable):
        Client(url, service.token, retry_for=0).ingest(mentions)
    assert [mention.id for mention in mentions] == ["b", "c"]


def test_entities_are_merged_and_mentions_set_apart_by_one_decision_each(client: Client) -> None:
    people = {"Osric Venn": "1931-01-05", "Talitha Quarmby": "1979-08-30"}
    client.ingest(
        [Mention(f"{name}{i}", "person", name, {"dob": born}) for name, born in people.items() for i in range(5)],
        wait=True,
    )
    one, other = (client.entity(client.mention(f"{name}0").entity) for name in people)
    assert sorted(client.merge(one, other).entities) == sorted([one.id, other.id])
    eventually(lambda: client.entity(one.id).size == 10)
    client.set_apart(client.entity(one.id), ["Osric Venn0"])
    eventually(lambda: client.entity(one.id).size == 9)
    listed = [(it.kind, it.status, it.bound, it.apart) for it in client.decisions(mention="Osric Venn1")]
    assert listed == [("different", "held", 10, ["Osric Venn0"]), ("same", "contradicted", 10, [])]


def test_a_merge_is_refused_if_the_entity_that_was_fetched_first_has_been_merged_since(client: Client) -> None:
    names = ["Wystan Orrery", "Philippa Dunnock", "Caspar Illingby"]
    client.ingest([Mention(name, "person", name) for name in names], wait=True)
    stale = client.search(names[0])[0]
    client.merge(stale, client.search(names[1])[0])
    eventually(lambda: client.mention(names[0]).entity == client.mention(names[1]).entity)
    # Whichever id the two have kept, only the epoch shows that the caller has not seen the merge.
    stale = dataclasses.replace(stale, id=client.mention(names[0]).entity)
    with pytest.raises(Refused, match="merged or split"):
        client.merge(stale, client.search(names[2])[0])


def test_the_rows_of_a_frame_can_be_screened_and_then_sent(client: Client) -> None:
    rows = frames.mentions(pd.DataFrame({"id": ["screened"], "name": ["Ottoline Brack"]}), type="person")
    assert len(client.match(rows)) == client.ingest(rows) == 1


def test_a_rounded_identifier_is_refused_in_a_flat_dict_too(client: Client) -> None:
    with pytest.raises(ValueError, match="rounded"):
        client.ingest([{"id": "rounded", "type": "person", "name": "Ann Lee", "identifier": float(10**17 + 1)}])


@pytest.mark.parametrize("fields", [{"identifier": float(10**17 + 1)}, {"attrs": {"identifier": float(10**17 + 1)}}])
def test_a_rounded_identifier_is_refused_within_a_filing(client: Client, fields: dict) -> None:
    with pytest.raises(ValueError, match="rounded"):
        client.ingest([{"doc": "rounded", "mentions": [{"type": "person", "name": "Ann Lee", **fields}]}])


@pytest.mark.parametrize("id", ["NULL", "\\N", "7\xa0", "\u202f7"])
def test_a_frame_refuses_the_ids_that_the_commands_refuse(id):
    frame = pd.DataFrame({"id": ["Nat", id], "name": ["Ann Lee", "Tom Orr"]})
    with pytest.raises(ValueError, match="position 1"):
        list(frames.mentions(frame, type="person", id_prefix="crm:"))


def test_an_id_in_doubt_raises_its_candidates_and_a_watchlist_names_them(client: Client) -> None:
    attrs = {"birth_date": "1949-05-21", "identifier": "AM6620184"}
    pair = [Mention(f"doubt{n}", "person", "Ambrose Tewkesbury", attrs) for n in range(2)]
    client.ingest(pair, wait=True)
    whole, before = client.entity(client.mention("doubt0").entity), client.snapshot()
    client.ingest([Mention(**vars(pair[0]) | {"revision": 1, "context": "Corrected."})], wait=True)
    assert [it.revised for it in client.watch([whole.id], before).changed] == [["doubt0"]]

    client.set_apart(client.entity(whole.id), ["doubt1"])
    eventually(lambda: client.mention("doubt0").entity != client.mention("doubt1").entity)
    parts = sorted(client.mention(mention.id).entity for mention in pair)
    for ask in client.entity, client.profile, client.timeline, lambda id: list(client.mentions_of(id)):
        with pytest.raises(Ambiguous) as doubt:
            ask(whole.id)
        assert sorted((it.id, it.size) for it in doubt.value.candidates) == [(id, 1) for id in parts]
    [watched] = client.watch([whole.id], before).changed
    assert (watched.now, sorted(watched.candidates)) == (None, parts)
    assert [sorted(it.into) for it in client.changes(before.epoch) if it.kind == "ambiguous"] == [parts]
