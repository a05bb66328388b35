"""Rights, logged searches and erasure hold for each of the analysts' requests."""

import json
from pathlib import Path

import pytest
from coref import Client, Mention, NotFound, Refused
from running import eventually, started


def test_each_request_needs_the_right_is_logged_and_forgets_what_is_erased(
    request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    with started(tmp_path, request.config.getoption("--nodes")) as service:
        admin = Client(service.url, service.token, retry_for=300)
        sealed, attrs = "sealed-deed-of-Quennell", {"email": "witness@example.org"}
        witness = Mention("w", "person", "Wilhelmina Quennell", attrs, sealed)
        admin.ingest([witness, Mention("f", "company", "Apex", {}, sealed), Mention("x", "person", "Bo Li")], wait=True)
        person, firm = admin.mention("w").entity, admin.mention("f").entity
        calls = {
            "/v1/search": (lambda client: client.search(attrs=attrs), {person}),
            "/v1/matches": (lambda client: client.match([witness]), {person}),
            "/v1/documents/{id}": (lambda client: list(client.document(sealed)), {person, firm}),
            "/v1/entities/{id}/links": (lambda client: client.links(person), {person, firm}),
            "/v1/entities/{id}/network": (lambda client: client.network(person), {person, firm}),
            "/v1/entities/{id}/owners": (lambda client: client.owners(firm), {firm}),
            "/v1/paths": (lambda client: client.paths(person, firm), {person, firm}),
            "/v1/entities/{id}/profile": (lambda client: client.profile(person), {person}),
            "/v1/entities/{id}": (lambda client: client.timeline(person), {person}),
        }
        admin.set_rights("ana", ["read"])
        admin.set_rights("feed", ["ingest"])
        ana, feed = (Client(service.url, admin.create_token(name).token) for name in ("ana", "feed"))
        admin.log_searches(True)
        for call, _ in calls.values():
            call(ana)
            with pytest.raises(Refused) as refusal:
                call(feed)
            assert refusal.value.status == 403
        logged = {entry.details["route"]: set(entry.details["entities"]) for entry in admin.audit(user="ana")}
        assert logged == {route: entities for route, (_, entities) in calls.items()}

        admin.erase("w")
        admin.erase("f")
        eventually(lambda: admin.snapshot().mentions == 1)
        assert admin.search(attrs=attrs) == admin.match([witness])[0].matches == []
        with pytest.raises(NotFound):
            list(admin.document(sealed))
        admin.purge()
        eventually(lambda: admin.erasures_pending() == 0)
        assert "Quennell" not in json.dumps([entry.details for entry in admin.audit()])
    assert [file for file in tmp_path.rglob("*") if file.is_file() and b"Quennell" in file.read_bytes()] == []
