"""The checks of tokens and of the audit trail can fail."""

from corefcheck.analysis import durable, users

from .test_analysis import AnalysisTest


class Users(AnalysisTest):
    """Token t is used, revoked and used again. Then a decision is made, and the trail is read twice."""

    def setUp(self):
        super().setUp()
        record = self.record
        record.exchange("use", "me", 200, token_id="t", body={})
        record.exchange("revoke", "revoke-token", 200, token_id="t", body={})
        record.exchange("use again", "me", 401, token_id="t")
        record.exchange("decide", "decide", 200, ruling=("same", "a", "b"), body={})
        for name in ("trail", "trail again"):
            entries = [
                {"action": "revoke_token", "details": {"token": "t"}},
                {"action": "decide", "details": {"kind": "same", "mentions": ["b", "a"]}},
            ]
            record.exchange(name, "audit", 200, listing=name, body={"entries": entries, "next": None})

    def test_what_is_promised(self):
        self.is_allowed()

    def test_a_revoked_token_that_works(self):
        self.record["use again"]["status"] = 200
        self.noticed_by(users.a_token_works_until_it_is_revoked)

    def test_a_valid_token_that_is_refused(self):
        self.record["use"]["status"] = 401
        self.noticed_by(users.a_token_works_until_it_is_revoked)

    def test_a_decision_without_an_entry(self):
        self.record["trail"]["body"]["entries"].pop()
        self.noticed_by(users.nothing_takes_effect_without_an_audit_entry)

    def test_entries_that_change_places(self):
        self.record["trail again"]["body"]["entries"].reverse()
        self.noticed_by(users.audit_entries_never_change_or_vanish)

    def test_an_entry_that_no_request_explains(self):
        self.record["trail again"]["body"]["entries"].append({"action": "erase", "details": {"mention": "b"}})
        self.noticed_by(users.each_audit_entry_has_its_request)

    def test_an_erasure_in_doubt_without_an_entry(self):
        self.record.stream("erasures", "erasures", 4, '{"id": "b"}\n')
        self.record.exchange("last trail", "audit", 200, listing="last", body=self.record["trail"]["body"])
        self.noticed_by(users.an_erasure_in_doubt_that_took_effect_has_an_entry)

    def test_a_revocation_that_two_nodes_confirm(self):
        self.record.events["fault"] = {"event": "fault", "kind": "", "start": 0, "end": 99, "under_three": ["n1"]}
        self.noticed_by(durable.fewer_than_three_change_no_user)


class LoggedSearches(AnalysisTest):
    """A search is answered, and the trail has its entry twice."""

    def setUp(self):
        super().setUp()
        self.record.read("logged", "logged-search", 3, reference="r", body={"entities": [{"id": "e1"}]})
        entry = {"id": "1", "action": "search", "reference": "r", "details": {"entities": ["e1"]}}
        self.entries = [entry, dict(entry)]
        self.record.exchange("trail", "audit", 200, listing="trail", body={"entries": self.entries, "next": None})

    def test_what_is_promised(self):
        self.is_allowed()

    def test_a_search_without_an_entry(self):
        self.entries.clear()
        self.noticed_by(users.each_answered_search_is_logged)

    def test_two_ids_for_one_search(self):
        self.entries[1]["id"] = "2"
        self.noticed_by(users.each_answered_search_is_logged)
