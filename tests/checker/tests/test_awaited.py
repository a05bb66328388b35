"""The checks of requests that wait for their entities can fail."""

from corefcheck import analysis
from corefcheck.analysis import fresh

from .test_analysis import AnalysisTest


class Awaited(AnalysisTest):
    """The request of a and b is answered from epoch 1."""

    def setUp(self):
        super().setUp()
        self.answer("write a b", 1, a="e1", b="e1")

    def answer(self, name, epoch, **entities):
        self.record[name]["epoch"] = epoch
        self.record[name]["body"].update(epoch=epoch, entities=entities)

    def test_the_valid_record(self):
        self.answer("write c", 2, c="e2")
        self.is_allowed()

    def test_a_later_snapshot_than_the_first(self):
        self.answer("write c", 3, c="e2")
        self.noticed_by(fresh.awaited_entities_are_of_the_first_snapshot)

    def test_a_snapshot_that_lacks_the_mention(self):
        self.answer("write c", 1, c="e2")
        self.noticed_by(fresh.snapshots_hold_what_is_due)

    def test_a_mention_that_is_left_out(self):
        self.answer("write c", 2)
        self.noticed_by(fresh.awaited_entities_are_of_the_first_snapshot)

    def test_another_entity_than_the_snapshot_has(self):
        self.answer("write c", 2, c="e1")
        self.assertTrue(analysis.violations(self.record.history()))
