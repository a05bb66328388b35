"""The checks of decisions, explanations and changes can fail, and allow what is promised."""

from corefcheck.analysis import answers, decisions, explanations_and_changes
from corefcheck.clients.mentions import HUGE

from .test_analysis import AnalysisTest
from .valid_record import decision, ndjson

SAME = decision("same", "a", "b")
REVOKED = {**SAME, "status": "revoked", "in_force": False}


class Decisions(AnalysisTest):
    """a and b are ruled the same during epoch 3."""

    def setUp(self):
        super().setUp()
        self.rule("decide", "decide")

    def rule(self, name, op, ruling=("same", "a", "b"), status=200):
        self.record.exchange(name, op, status, ruling=ruling, body={})
        self.record.read(f"after {name}", "backlog", 3, body={"gateway": "g", "waiting": 1})

    def lists(self, epoch, *listed, assignments="a\te1\nb\te1\nc\te2\n"):
        self.record.stream(f"decisions {epoch}", "decisions", epoch, ndjson(*listed))
        self.record.stream(f"assignments {epoch}", "assignments", epoch, assignments)

    def test_a_decision_may_wait_for_one_epoch(self):
        self.lists(4)
        self.lists(5, SAME)
        self.is_allowed()

    def test_a_decision_that_is_lost_or_late(self):
        self.lists(5)
        self.noticed_by(decisions.each_decision_is_as_it_was_last_ruled)

    def test_a_decision_that_nobody_made(self):
        self.lists(5, SAME, decision("different", "a", "c"))
        self.noticed_by(decisions.each_decision_is_as_it_was_last_ruled)

    def test_only_a_decision_that_was_revoked_needs_a_ticket(self):
        self.rule("again", "decide", status=409)
        self.record["again"]["body"]["ticket"] = 7
        self.noticed_by(decisions.only_a_possible_late_try_needs_a_ticket)
        self.rule("revoke", "revoke")
        self.rule("again", "decide", status=409)
        self.record["again"]["body"]["ticket"] = 7
        self.is_allowed()

    def test_a_revocation_that_is_lost(self):
        self.rule("revoke", "revoke")
        self.lists(5, SAME)
        self.noticed_by(decisions.each_decision_is_as_it_was_last_ruled)

    def test_a_revocation_that_beats_a_later_decision(self):
        self.rule("revoke", "revoke")
        self.rule("again", "decide")
        self.lists(5, REVOKED)
        self.noticed_by(decisions.each_decision_is_as_it_was_last_ruled)

    def test_a_revocation_in_doubt_may_hold_or_not(self):
        self.rule("revoke", "revoke", status=503)
        self.lists(5, SAME)
        self.lists(6, REVOKED)
        self.is_allowed()

    def test_only_the_stream_gives_tickets(self):
        self.lists(5, {**SAME, "ticket": 1})
        self.record.read("one", "decision", 5, ruling=["same", "a", "b"], body=SAME)
        self.is_allowed()
        self.record["one"]["body"] = {**SAME, "note": "changed"}
        self.noticed_by(decisions.decisions_never_change_or_vanish)

    def test_a_ticket_that_changes(self):
        self.lists(5, {**SAME, "ticket": 1})
        self.record.stream("again", "decisions", 5, ndjson({**SAME, "ticket": 2}))
        self.noticed_by(decisions.decisions_never_change_or_vanish)

    def test_a_decision_that_vanishes(self):
        self.lists(4, SAME)
        self.record.read("gone", "decision", 4, status=404, ruling=["same", "a", "b"])
        self.noticed_by(decisions.decisions_never_change_or_vanish)

    def test_a_decision_that_is_not_obeyed(self):
        self.lists(5, SAME, assignments="a\te1\nb\te3\nc\te2\n")
        self.noticed_by(decisions.snapshots_obey_their_decisions)

    def test_a_contradiction_that_is_made_up(self):
        self.lists(5, {**SAME, "status": "contradicted", "in_force": False})
        self.noticed_by(decisions.contradictions_are_real_and_reported)

    def test_a_contradiction_that_is_not_reported(self):
        self.lists(5, SAME, decision("different", "a", "b"))
        self.noticed_by(decisions.contradictions_are_real_and_reported)

    def test_a_same_that_yields_to_no_contradiction_of_its_own(self):
        yielding = {"status": "contradicted", "in_force": False}
        different = decision("different", "a", "b", "contradicted")
        self.record.write("write d", {"id": "d", "type": "person", "name": "Dana"})
        self.lists(5, {**SAME, **yielding}, different)
        self.assertFalse(list(decisions.a_same_yields_only_where_it_must(self.record.history())))
        self.lists(5, {**SAME, **yielding}, different, {**decision("same", "b", "d"), **yielding})
        self.noticed_by(decisions.a_same_yields_only_where_it_must)

    def test_a_409_for_two_people(self):
        self.rule("refused", "decide", status=409)
        self.noticed_by(answers.only_a_person_and_a_company_get_409)

    def test_a_200_for_a_person_and_a_company(self):
        self.rule("wrong", "decide", ruling=("same", "a", "c"))
        self.noticed_by(answers.only_a_person_and_a_company_get_409)

    def test_a_wrong_count(self):
        self.lists(3, SAME)
        self.record["latest 3"]["body"].update(decisions=2, contradicted=0)
        self.noticed_by(decisions.contradictions_are_real_and_reported)


class Reasons(AnalysisTest):
    def explains(self, mention, entity, gain, terms):
        body = {"entity": entity, "gain": gain, "terms": [{"score": score} for score in terms], "alternatives": []}
        self.record.read("why", "explanation", 3, id=mention, body=body)

    def tells(self, *changes):
        self.record.stream("assignments 4", "assignments", 4, "a\te1\nb\te3\nc\te2\n")
        self.record.read("changes", "changes", 4, listing="changes", body={"to": 4, "changes": changes, "next": None})

    def test_what_is_so(self):
        self.explains("a", "e1", 5, [7, -2])
        self.tells(
            {"kind": "created", "entity": "e3", "mentions": 1, "into": []},
            {"kind": "split", "entity": "e1", "mentions": 1, "into": [{"entity": "e3", "mentions": 1}]},
        )
        self.is_allowed()

    def test_terms_that_do_not_add_up(self):
        self.explains("a", "e1", 5, [7, -1])
        self.noticed_by(explanations_and_changes.explanations_add_up)

    def test_a_lone_mention_with_a_gain(self):
        self.explains("c", "e2", 5, [5])
        self.noticed_by(explanations_and_changes.a_lone_mention_gains_nothing)

    def test_a_split_that_is_not_told(self):
        self.tells({"kind": "created", "entity": "e3", "mentions": 1, "into": []})
        self.noticed_by(explanations_and_changes.changes_are_those_of_the_assignments)


class LongChanges(AnalysisTest):
    def joined(self, *destinations):
        entries = [
            {"epoch": 1, "kind": "split", "entity": "e1", "mentions": n, "into": [{"entity": "e", "mentions": 1}] * n}
            for n in destinations
        ]
        return [
            change["mentions"] for change in explanations_and_changes.whole_changes([{"body": {"changes": entries}}])
        ]

    def test_only_a_full_entry_is_continued(self):
        self.assertEqual([2005], self.joined(1000, 1000, 5))
        self.assertEqual([5, 5], self.joined(5, 5))


class HugeEntities(AnalysisTest):
    def test_only_a_wide_mention_may_be_refused_its_explanation(self):
        self.record.read("why", "explanation", 3, status=422, id="a" + HUGE)
        self.is_allowed()
        self.record["why"]["id"] = "a"
        self.noticed_by(answers.statuses_are_documented)

    def test_so_may_an_ordinary_mention_in_the_entity_of_a_wide_one(self):
        self.record.read("why", "explanation", 3, status=422, id="a")
        self.record.mention("wide", 3, {"id": "w" + HUGE}, "e1")
        self.assertFalse(list(answers.statuses_are_documented(self.record.history())))
        self.record["why"]["id"] = "c"
        self.noticed_by(answers.statuses_are_documented)
