"""The checks of erasure can fail, and its exception to the promises excuses nothing else."""

from corefcheck.analysis import (
    answers,
    decisions,
    durable,
    entity_ids,
    erasure,
    explanations_and_changes,
    forward,
    fresh,
    successors,
    whole,
)
from corefcheck.record import Version

from .test_analysis import AnalysisTest
from .valid_record import A_REVISED, B_CONFLICTING, B, decision, ndjson


class Erasure(AnalysisTest):
    """b and c are erased during epoch 3. Epoch 4 still holds them, and epoch 5 is the last."""

    def setUp(self):
        super().setUp()
        record = self.record
        record.exchange("decide", "decide", 200, ruling=("same", "a", "b"), body={})
        record.exchange("erase b", "erase", 200, id="b", body={})
        record.exchange("erase c", "erase", 200, id="c", body={})
        record.snapshot("latest 3 again", 3, mentions=3, entities=2, conflicts=1)
        record.mention("b in 4", 4, B, "e1")
        record.stream("assignments 4", "assignments", 4, "a\te1\nb\te1\nc\te2\n")
        record.stream("decisions 4", "decisions", 4, ndjson(decision("same", "a", "b")))
        record.snapshot("latest 5", 5, mentions=1, entities=1)
        record["latest 5"]["body"].update(decisions=0, contradicted=0)
        record.read("b gone", "mention", 5, status=410, id="b")
        record.read("e2 gone", "entity", 5, status=404, id="e2", listing="e2")
        record.stream("assignments 5", "assignments", 5, "a\te1\n")
        record.stream("mentions 5", "mentions", 5, ndjson(A_REVISED))
        record.stream("decisions 5", "decisions", 5, "")
        record.stream("erasures 5", "erasures", 5, ndjson({"id": "b"}, {"id": "c"}))
        record.read("conflicts 5", "conflicts", 5, listing="conflicts 5", body={"conflicts": [], "next": None})
        change = {"epoch": 5, "kind": "erased", "entity": "e2", "mentions": 1, "into": []}
        gone = [
            change | {"kind": "mention_erased", "entity": "e1", "mention": "b"},
            change | {"kind": "mention_erased", "mention": "c"},
        ]
        for op, changes in (("changes", [change, *gone]), ("merges", [change]), ("erased-mentions", gone)):
            record.read(op, op, 5, listing=op, body={"from": 4, "to": 5, "changes": changes, "next": None})
        record.exchange("decide again", "decide", 410, ruling=("same", "a", "b"))
        record["last"]["epoch"] = 5

    def test_the_feed_leaves_out_an_erased_mention(self):
        self.record["erased-mentions"]["body"]["changes"].pop()
        self.noticed_by(explanations_and_changes.the_feed_names_each_erased_mention)

    def test_the_feed_names_a_mention_that_nobody_erased(self):
        changes = self.record["erased-mentions"]["body"]["changes"]
        changes.append(changes[0] | {"mention": "a"})
        self.noticed_by(explanations_and_changes.the_feed_names_each_erased_mention)

    def test_the_history_changes_without_a_restore(self):
        self.record["changes"]["body"]["history"] = "h1"
        self.record["merges"]["body"]["history"] = "h2"
        self.noticed_by(explanations_and_changes.history_forks_only_at_a_restore)

    def test_erased_mentions_leave_with_their_conflicts_decisions_and_entities(self):
        self.is_allowed()

    def test_an_erasure_in_doubt_may_take_effect(self):
        self.record["erase b"]["status"] = None
        self.is_allowed()

    def test_an_erasure_that_is_lost_or_late(self):
        self.record.streams["assignments 5"] += "b\te1\n"
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_a_mention_that_returns_after_an_erasure_in_doubt(self):
        self.record["erase b"]["status"] = None
        self.record.mention("b in 6", 6, B, "e1")
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_a_404_for_an_erased_mention(self):
        self.record["b gone"]["status"] = 404
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_a_conflict_that_is_left(self):
        conflict = {"id": "a", "revision": 0, "kept": Version.of(A_REVISED), "rejected": Version.of(B_CONFLICTING)}
        self.record["conflicts 5"]["body"]["conflicts"] = [conflict]
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_a_decision_that_is_left(self):
        self.record.streams["decisions 5"] = self.record.streams["decisions 4"]
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_an_explanation_that_names_it(self):
        body = {"entity": "e1", "gain": 0, "terms": [], "alternatives": [{"mention": "c"}]}
        self.record.read("why a", "explanation", 5, id="a", body=body)
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_an_export_that_holds_it(self):
        self.record["verify"].update(epoch=5, holds=["b"])
        self.noticed_by(erasure.erased_mentions_are_in_no_answer)

    def test_an_erasure_that_nobody_asked_for(self):
        self.record.streams["erasures 5"] += ndjson({"id": "a"})
        self.noticed_by(erasure.only_what_was_asked_for_is_erased)

    def test_an_erasure_that_was_refused(self):
        self.record["erase b"]["status"] = 429
        self.noticed_by(erasure.only_what_was_asked_for_is_erased)
        self.noticed_by(durable.nothing_acknowledged_is_lost)
        self.noticed_by(decisions.decisions_never_change_or_vanish)
        self.noticed_by(answers.statuses_are_documented)

    def test_an_erasure_in_an_epoch_from_before_the_request(self):
        self.record.read("c gone", "mention", 3, status=410, id="c")
        self.noticed_by(erasure.only_what_was_asked_for_is_erased)

    def test_an_erasure_that_is_not_listed(self):
        self.record.streams["erasures 5"] = ndjson({"id": "b"})
        self.noticed_by(erasure.snapshots_list_the_erasures_that_are_due)

    def test_a_request_in_doubt_does_not_excuse_a_loss(self):
        self.record["erase c"]["status"] = None
        self.record.streams["erasures 5"] = ndjson({"id": "b"})
        self.noticed_by(durable.nothing_acknowledged_is_lost)
        self.noticed_by(whole.each_epoch_holds_the_one_before)
        self.noticed_by(whole.counts_grow_and_stay_within_what_was_sent)
        self.noticed_by(fresh.snapshots_hold_what_is_due)

    def test_an_acknowledged_mention_that_cannot_be_erased(self):
        self.record["erase c"]["status"] = 404
        self.noticed_by(erasure.an_acknowledged_mention_can_be_erased)

    def test_a_mention_that_was_never_stored_cannot_be_erased(self):
        self.record.exchange("erase r", "erase", 404, id="r")
        self.is_allowed()

    def test_an_acknowledgement_from_a_node_that_is_cut_off(self):
        erase = self.record["erase b"]
        span = {"start": erase["start"] - 0.1, "end": erase["end"] + 0.1}
        self.record.events["fault"] = {"event": "fault", "kind": "cut", **span, "under_three": ["n1"]}
        self.noticed_by(durable.fewer_than_three_acknowledge_nothing)

    def test_a_repeated_erasure_needs_no_three_nodes_but_has_to_be_one(self):
        span = {"start": self.record.now + 0.9, "end": self.record.now + 2}
        self.record.events["fault"] = {"event": "fault", "kind": "cut", **span, "under_three": ["n1"]}
        self.record.exchange("erase again", "erase", 200, id="b", body={"status": "erased"})
        self.is_allowed()
        self.record["erase again"]["id"] = "a"
        self.noticed_by(erasure.only_what_was_asked_for_is_erased)

    def test_an_entity_that_is_unknown_though_a_mention_stays(self):
        self.record["e2 gone"]["id"] = "e1"
        self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_an_entity_that_changes_its_id_when_it_loses_a_mention(self):
        self.record.streams["assignments 5"] = "a\te9\n"
        self.noticed_by(entity_ids.unchanged_entities_keep_their_ids)

    def test_an_erased_entity_that_the_feed_leaves_out(self):
        self.record["changes"]["body"]["changes"] = []
        self.noticed_by(explanations_and_changes.changes_are_those_of_the_assignments)

    def test_only_a_purge_retires_epochs_early(self):
        self.record.read("4 retired", "snapshot", 5, status=410, pinned=4)
        self.noticed_by(forward.epochs_are_retained)
        self.record.events["purge"] = {"event": "purge", "start": self.record.now - 1, "epoch": 5}
        self.is_allowed()
        self.record["4 retired"]["pinned"] = 5
        self.noticed_by(forward.epochs_are_retained)
