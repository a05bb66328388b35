from corefcheck.analysis import inspections

from .test_analysis import AnalysisTest
from .valid_record import A_REVISED, REFUSED, A, ndjson


class Inspections(AnalysisTest):
    def ready_in_a_cut(self, start):
        self.record.events["fault"] = {"event": "fault", "kind": "cut", "start": 0, "end": 50, "minority": ["n2"]}
        self.record.events["ready"] = {"event": "ready", "node": "n2", "start": start, "end": start + 1}

    def retire(self, entity, epoch):
        change = {"epoch": epoch, "kind": "merged", "entity": entity, "into": [{"entity": "e1", "mentions": 1}]}
        self.record.read(
            "feed", "merges", 3, listing="feed", body={"from": 0, "to": 3, "changes": [change], "next": None}
        )

    def test_what_is_allowed(self):
        self.ready_in_a_cut(start=2)
        self.retire("e9", 3)
        self.record.stream("replaced", "superseded", 3, ndjson(A))
        self.record.stream("redirects 2", "redirects", 2, "")
        self.record.stream("redirects 3", "redirects", 3, "e9\te1\n")
        self.is_allowed()

    def test_a_node_that_is_ready_long_after_it_was_cut_off(self):
        self.ready_in_a_cut(start=20)
        self.noticed_by(inspections.no_minority_is_ready)

    def test_a_replaced_revision_that_is_dropped_or_wrong(self):
        for listed in ([], [A, A_REVISED], [A, REFUSED]):
            self.record.stream("replaced", "superseded", 3, ndjson(*listed))
            self.noticed_by(inspections.no_replaced_revision_is_dropped)

    def test_a_retired_id_without_a_redirect(self):
        self.retire("e9", 3)
        self.record.stream("redirects 3", "redirects", 3, "")
        self.noticed_by(inspections.redirects_are_those_of_the_feed)

    def test_a_redirect_of_an_id_in_use(self):
        self.retire("e9", 3)
        self.record.stream("redirects 3", "redirects", 3, "e9\te1\ne2\te1\n")
        self.noticed_by(inspections.redirects_are_those_of_the_feed)
