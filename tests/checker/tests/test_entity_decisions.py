"""The checks of decisions on whole entities can fail."""

from corefcheck.analysis import durable, entity_decisions

from .test_analysis import AnalysisTest
from .valid_record import ndjson

LISTED = {"kind": "different", "as_of": 3, "entities": ["e1"], "apart": ["a"], "mentions": []}
BINDING = {**LISTED, "bound": ["a", "b"]}
HELD = {**LISTED, "status": "held", "bound": 2}


class EntityDecisions(AnalysisTest):
    """Mention a is set apart from its entity during epoch 3, so that epoch 5 has to obey that."""

    def setUp(self):
        super().setUp()
        record = self.record
        record.exchange("decide", "decide-entities", 200, binding=BINDING, body={})
        record.snapshot("latest 3 again", 3, mentions=3, entities=2, conflicts=1)
        record.stream("assignments 5", "assignments", 5, "a\te1\nb\te3\nc\te2\n")
        record.stream("decisions 5", "decisions", 5, ndjson(HELD))

    def is_not_as_ruled(self):
        self.noticed_by(entity_decisions.each_entity_decision_is_as_it_was_last_ruled)

    def test_the_valid_record(self):
        self.is_allowed()

    def test_one_in_doubt_may_be_absent(self):
        self.record["decide"]["status"] = None
        self.record.streams.update({"decisions 5": "", "assignments 5": "a\te1\nb\te1\nc\te2\n"})
        self.is_allowed()

    def test_one_that_is_lost(self):
        self.record.streams["decisions 5"] = ""
        self.is_not_as_ruled()

    def test_one_that_was_refused_and_stands(self):
        self.record["decide"]["status"] = 409
        self.is_not_as_ruled()

    def test_one_that_outlasts_its_revocation(self):
        self.record.exchange("revoke", "revoke-entities", 200, binding=BINDING, body={})
        self.record.snapshot("latest 3 once more", 3, mentions=3, entities=2, conflicts=1)
        self.is_not_as_ruled()

    def test_one_that_binds_too_few(self):
        self.record.streams["decisions 5"] = ndjson({**HELD, "bound": 1})
        self.is_not_as_ruled()

    def test_one_that_is_called_contradicted(self):
        self.record.streams["decisions 5"] = ndjson({**HELD, "status": "contradicted"})
        self.is_not_as_ruled()

    def test_a_split_that_is_not_obeyed(self):
        self.record.streams["assignments 5"] = "a\te1\nb\te1\nc\te2\n"
        self.noticed_by(entity_decisions.snapshots_obey_their_entity_decisions)

    def test_a_merge_that_is_not_obeyed(self):
        self.record["decide"]["binding"] = {**BINDING, "kind": "same"}
        self.noticed_by(entity_decisions.snapshots_obey_their_entity_decisions)

    def test_one_that_a_minority_acknowledges(self):
        start = self.record["decide"]["start"] - 0.1
        self.record.events["fault"] = {"event": "fault", "kind": "", "start": start, "end": 99, "under_three": ["n1"]}
        self.noticed_by(durable.fewer_than_three_acknowledge_nothing)

    def test_one_that_names_an_erased_mention(self):
        self.record.read("a in 5", "mention", 5, status=410, id="a")
        self.noticed_by(entity_decisions.entity_decisions_name_no_erased_mention)
