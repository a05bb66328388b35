"""Every check can fail: each test alters a valid record in one way, and names the check that must notice."""

import unittest

from corefcheck import analysis
from corefcheck.analysis import (
    answers,
    durable,
    entity_ids,
    exact,
    forward,
    fresh,
    quarantine,
    successors,
    voters,
    whole,
)
from corefcheck.record import Version

from .valid_record import A_REVISED, B_CONFLICTING, REFUSED, A, B, C, ValidRecord, ndjson


class AnalysisTest(unittest.TestCase):
    def setUp(self):
        self.record = ValidRecord()

    def noticed_by(self, check):
        self.assertIn(check, analysis.CHECKS)
        self.assertTrue(list(check(self.record.history())))

    def is_allowed(self):
        self.assertEqual([], [str(violation) for violation in analysis.violations(self.record.history())])


class WhatIsAllowed(AnalysisTest):
    def test_the_valid_record(self):
        self.is_allowed()

    def test_an_older_epoch_for_a_request_begun_before_the_newer_answer(self):
        self.record["c not in 1"]["end"] = self.record["latest 3"]["end"] + 1
        self.is_allowed()

    def test_a_write_in_doubt_that_is_stored_or_not(self):
        self.record["write c"]["status"] = None
        self.record["write refused"]["status"] = None
        self.is_allowed()

    def test_a_stream_that_breaks(self):
        self.record["assignments 1"]["status"] = None
        self.record.streams["assignments 1"] = "a\te1\n"
        self.is_allowed()

    def test_absence_from_the_epoch_after_the_acknowledgement(self):
        del self.record.events["c in 2"]
        self.record["latest 2"]["body"].update(mentions=2, entities=1)
        self.record["c not in 1"].update(epoch=2, start=11.1, end=11.2)
        self.is_allowed()


class Durable(AnalysisTest):
    def test_a_lost_mention(self):
        self.record.streams["mentions 3"] = ndjson(A_REVISED, B)
        self.noticed_by(durable.nothing_acknowledged_is_lost)

    def test_a_lost_revision(self):
        self.record.streams["mentions 3"] = ndjson(A, B, C)
        self.noticed_by(durable.nothing_acknowledged_is_lost)

    def test_a_last_snapshot_that_cannot_be_read(self):
        del self.record.events["last"]
        self.noticed_by(durable.nothing_acknowledged_is_lost)

    def test_a_conflict_dropped_in_silence(self):
        self.record["conflicts"]["body"]["conflicts"] = []
        self.noticed_by(durable.no_conflict_is_dropped)

    def test_an_acknowledgement_from_a_node_that_is_cut_off(self):
        self.record.events["fault"] = {"event": "fault", "kind": "cut", "start": 0, "end": 5, "under_three": ["n1"]}
        self.noticed_by(durable.fewer_than_three_acknowledge_nothing)


class Whole(AnalysisTest):
    def test_a_score_that_changes(self):
        self.record["pinned 1"]["body"]["score"] += 1
        self.noticed_by(whole.figures_never_change)

    def test_a_count_that_shrinks(self):
        self.record["latest 2"]["body"]["mentions"] = 1
        self.noticed_by(whole.counts_grow_and_stay_within_what_was_sent)

    def test_more_mentions_than_were_sent(self):
        self.record["latest 3"]["body"]["mentions"] = 4
        self.noticed_by(whole.counts_grow_and_stay_within_what_was_sent)

    def test_a_mention_listed_twice(self):
        self.record.streams["assignments 1"] += "a\te1\n"
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_a_clean_short_stream(self):
        self.record.streams["assignments 1"] = "a\te1\n"
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_two_entities_for_one_mention(self):
        self.record["a in 1"]["body"]["entity"] = "e9"
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_two_bodies_in_one_epoch(self):
        self.record["a in 3"]["body"]["mention"] = Version.of(A)
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_a_404_for_a_mention_of_the_epoch(self):
        self.record["c not in 1"]["id"] = "b"
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_a_person_and_a_company_in_one_entity(self):
        self.record["c in 2"]["body"]["entity"] = "e1"
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_a_search_with_another_size(self):
        self.record["search"]["body"]["entities"][0]["size"] = 3
        self.noticed_by(whole.each_epoch_is_one_assignment)

    def test_a_mention_that_leaves_the_stream(self):
        self.record.streams["assignments 3"] = "a\te1\nc\te2\n"
        self.noticed_by(whole.each_epoch_holds_the_one_before)

    def test_a_mention_that_is_not_found_any_more(self):
        self.record.read("gone", "mention", 4, status=404, id="b")
        self.noticed_by(whole.each_epoch_holds_the_one_before)

    def test_a_revision_that_goes_back(self):
        self.record.mention("a in 4", 4, A, "e1")
        self.noticed_by(whole.each_epoch_holds_the_one_before)

    def test_a_conflict_whose_winner_comes_and_goes(self):
        self.record.mention("b in 4", 4, B_CONFLICTING, "e1")
        self.record.mention("b in 5", 5, B, "e1")
        self.noticed_by(whole.each_epoch_holds_the_one_before)

    def test_a_refused_mention_that_is_stored(self):
        self.record.streams["mentions 3"] += ndjson(REFUSED)
        self.noticed_by(whole.only_what_was_sent_is_there)

    def test_a_garbled_body(self):
        self.record["a in 1"]["body"]["mention"] = Version.of({**A, "name": "Anb"})
        self.noticed_by(whole.only_what_was_sent_is_there)

    def test_pages_of_two_epochs(self):
        self.record["page 2"]["epoch"] = 3
        self.noticed_by(whole.pages_make_one_entity)

    def test_a_page_that_repeats(self):
        self.record["page 2"]["body"]["mentions"] = [Version.of(A)]
        self.noticed_by(whole.pages_make_one_entity)


class Forward(AnalysisTest):
    def test_a_stale_answer(self):
        self.record.mention("stale", 2, C, "e2")
        self.noticed_by(forward.no_answer_is_older_than_an_earlier_one)

    def test_a_stale_404(self):
        self.record.read("stale", "snapshot", 2, status=404, pinned=3)
        self.noticed_by(forward.no_answer_is_older_than_an_earlier_one)

    def test_an_epoch_that_is_served_by_name_before_it_is_the_newest(self):
        self.record["2 not published"].update(status=200, epoch=2, start=3.6, end=3.7)
        self.noticed_by(forward.no_answer_is_older_than_an_earlier_one)

    def test_a_gap_in_the_epochs(self):
        self.record.read("gap", "snapshot", 3, status=404, pinned=2)
        self.noticed_by(forward.a_named_epoch_is_the_one_answered)

    def test_another_epoch_than_was_named(self):
        self.record["pinned 1"]["pinned"] = 0
        self.noticed_by(forward.a_named_epoch_is_the_one_answered)

    def test_an_epoch_zero_with_mentions(self):
        self.record["latest 0"]["body"]["mentions"] = 1
        self.noticed_by(forward.epoch_zero_is_empty)

    def test_an_epoch_that_is_gone_early_but_not_one_that_is_gone_late(self):
        self.record.exchange("gone", "snapshot", 410, pinned=1)
        self.noticed_by(forward.epochs_are_retained)
        self.record["run"]["retention"] = 10
        self.is_allowed()


class Exact(AnalysisTest):
    def test_an_export_that_is_rejected(self):
        self.record["verify"]["exit"] = 1
        self.noticed_by(exact.exports_verify)

    def test_an_export_with_another_score_than_was_served(self):
        self.record["verify"]["snapshot"]["score"] += 1
        self.noticed_by(exact.exports_verify)

    def test_no_export(self):
        del self.record.events["verify"]
        self.noticed_by(exact.exports_verify)


class Fresh(AnalysisTest):
    def test_absence_two_epochs_later(self):
        del self.record.events["backlog"]
        self.record.read("late", "mention", 3, status=404, id="c")
        self.noticed_by(fresh.snapshots_hold_what_is_due)

    def test_a_count_below_what_is_due(self):
        self.record["latest 2"]["body"]["mentions"] = 1
        self.noticed_by(fresh.snapshots_hold_what_is_due)

    def test_an_old_revision_though_nothing_is_said_to_wait(self):
        self.record["a in 3"]["body"]["mention"] = Version.of(A)
        self.noticed_by(fresh.snapshots_hold_what_is_due)
        self.record["backlog"]["body"]["gateway"] = "restarted"
        self.assertFalse(list(fresh.snapshots_hold_what_is_due(self.record.history())))


class Answers(AnalysisTest):
    def test_a_500(self):
        self.record.exchange("broken", "search", 500)
        self.noticed_by(answers.statuses_are_documented)

    def test_a_bad_line_that_is_acknowledged(self):
        self.record["write c"]["bad_line"] = 1
        self.noticed_by(answers.statuses_are_documented)

    def test_an_error_in_plain_text(self):
        self.record["write refused"]["content_type"] = "text/plain"
        self.noticed_by(answers.errors_are_problem_documents)

    def test_a_404_without_its_epoch(self):
        del self.record["c not in 1"]["epoch"]
        self.noticed_by(answers.answers_name_their_epoch)

    def test_a_wrong_count_acknowledged(self):
        self.record["write c"]["body"]["acknowledged"] = 0
        self.noticed_by(answers.acknowledgements_count_the_mentions)

    def test_an_entity_id_that_is_forgotten(self):
        self.record.read("forgotten", "entity", 3, status=404, id="e1")
        self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_a_search_that_ignores_the_type(self):
        self.record["search"]["query"]["type"] = "company"
        self.noticed_by(answers.searches_are_ordered_and_filtered)

    def test_a_search_that_misses_the_very_name(self):
        self.record["search"]["id"] = "c"
        self.noticed_by(answers.searches_find_the_very_name)

    def test_a_search_for_the_name_of_a_body_that_was_never_sent(self):
        unsent = {**C, "name": "Ana"}
        self.record.write("unsent", unsent)
        del self.record.events["unsent"]
        self.record["search"].update(id="c", named=Version.of(unsent))
        self.is_allowed()
        self.record["search"]["named"] = Version.of(C)
        self.noticed_by(answers.searches_find_the_very_name)

    def test_an_entity_that_changes_its_id_for_nothing(self):
        self.record.stream("assignments 2", "assignments", 2, "a\te1\nb\te1\nc\te7\n")
        self.noticed_by(entity_ids.unchanged_entities_keep_their_ids)

    def test_a_repeat_listed_as_a_conflict(self):
        self.record["conflicts"]["body"]["conflicts"][0].update(
            id="a", kept=Version.of(A_REVISED), rejected=Version.of(A)
        )
        self.noticed_by(answers.conflicts_are_real)

    def test_a_replaced_body_is_a_conflict_only_if_it_names_another_party(self):
        self.test_a_repeat_listed_as_a_conflict()
        self.record["batch of write changes"]["texts"] = [("Rui Silva", "Pune"), ("Hanna", "Pune"), ("Ana", "Lyon")]
        self.assertFalse(list(answers.conflicts_are_real(self.record.history())))

    def test_a_probe_that_failed(self):
        self.record.events["probe"] = {"event": "probe", "promise": "security", "held": False, "detail": "port"}
        self.assertEqual(["security"], [violation.promise for violation in analysis.violations(self.record.history())])


class RememberedAnswers(AnalysisTest):
    def test_two_answers_to_one_question_in_one_epoch(self):
        again = {**self.record["search"], "node": "n2"}
        self.record.events["search again"] = again
        self.is_allowed()
        again["body"] = {"entities": [{**again["body"]["entities"][0], "name": "as it was in epoch 2"}]}
        self.noticed_by(whole.one_question_has_one_answer_in_an_epoch)


class Voters(AnalysisTest):
    def trees(self, time, **digests):
        self.record.events[f"trees {time}"] = {"event": "trees", "end": time, "digests": {"a": 1, "b": 1, **digests}}

    def test_a_tree_that_stays_different(self):
        self.trees(0, c=2)
        self.trees(10, c=2)
        self.is_allowed()
        self.trees(30, c=2)
        self.noticed_by(voters.voters_hold_the_same_tree)

    def test_a_tree_that_differs_after_each_of_two_starts(self):
        self.trees(0, c=2)
        self.trees(10)
        self.trees(30, c=2)
        self.is_allowed()


class Quarantine(AnalysisTest):
    def test_only_after_a_failing_mention_was_sent(self):
        self.record["latest 2"]["body"].update(quarantined=1, settled=True)
        self.noticed_by(quarantine.faults_quarantine_nothing)
        self.record.events["failing"] = {"event": "failing", "ids": ["c"], "end": 0}
        self.is_allowed()


class Upgrade(AnalysisTest):
    def test_only_an_upgrade_may_add_a_figure_and_none_may_change_one(self):
        later = self.record["pinned 1"]
        later["body"]["quarantined"] = 0
        self.noticed_by(whole.figures_never_change)
        self.record.events["upgrade"] = {"event": "upgrade", "end": later["start"]}
        self.is_allowed()
        later["body"]["score"] += 1
        self.noticed_by(whole.figures_never_change)
