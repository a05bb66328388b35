from corefcheck.analysis import mention_changes

from .test_analysis import AnalysisTest
from .valid_record import A_REVISED, A, B, C, ndjson


def row(kind, mention, entity, was=None):
    return {"id": mention["id"], "kind": kind, "entity": entity, "was": was, "mention": mention}


ADDED, REVISED = row("added", C, "e2"), row("revised", A_REVISED, "e1", "e1")


class MentionChanges(AnalysisTest):
    def setUp(self):
        super().setUp()
        self.span(0, 1, row("added", A, "e1"), row("added", B, "e1"))
        self.span(1, 2, ADDED)
        self.span(2, 3, REVISED)

    def span(self, since, to, *rows):
        name = f"changes {since} to {to}"
        self.record.stream(name, "mention-changes", to, ndjson(*rows))
        self.record[name].update(since=since, follows=to == since + 1)

    def watch(self, revised=("a",), **gained):
        self.record.feed(3, [])
        nothing = {"gained": [], "lost": [], "revised": [], "truncated": False}
        entities = [nothing | {"id": entity, "gained": ids} for entity, ids in gained.items()]
        entities += [nothing | {"id": "e1", "revised": revised}] if revised and "e1" not in gained else []
        self.record.read("watch", "watch", 3, asked={"from": 1, "entities": ["e1", "e2"]}, body={"entities": entities})

    def history_of_c(self, *stays):
        body = {"history": [{"epoch": epoch, "entity": entity} for epoch, entity in stays], "complete": True}
        self.record.read("history", "mention-history", 3, id="c", body=body)

    def test_what_is_allowed(self):
        self.span(1, 3, ADDED, REVISED)
        self.watch(e2=["c"])
        self.history_of_c((2, "e2"))
        self.is_allowed()

    def test_a_row_that_is_repeated_or_does_not_follow_from_the_snapshot_before(self):
        for rows in ([REVISED, REVISED], [{**REVISED, "was": "e2"}], [{**REVISED, "kind": "added"}]):
            self.span(2, 3, *rows)
            self.noticed_by(mention_changes.rows_fit_the_snapshot_before)

    def test_a_row_that_is_missing_wrong_or_made_up(self):
        made_up = row("added", {**C, "id": "d"}, "e2")
        for rows in ([], [{**REVISED, "mention": A}], [{**REVISED, "entity": "e2"}], [REVISED, made_up]):
            self.span(2, 3, *rows)
            self.noticed_by(mention_changes.the_changes_lead_to_each_snapshot)

    def test_a_long_span_that_differs_from_its_epochs(self):
        for rows in ([ADDED], [ADDED, {**REVISED, "mention": A}]):
            self.span(1, 3, *rows)
            self.noticed_by(mention_changes.a_long_span_is_the_sum_of_its_epochs)

    def test_changes_that_are_gone(self):
        self.record.read("gone", "mention-changes", 3, status=410, since=1, pinned=3)
        self.record["gone"]["body"]["earliest"] = 2
        self.noticed_by(mention_changes.changes_are_kept)

        self.record["write a b"]["external"] = True  # A base, which is due in epoch 2.
        self.is_allowed()
        self.record["gone"]["body"]["earliest"] = 3
        self.noticed_by(mention_changes.changes_are_kept)

    def test_a_watchlist_that_misses_a_change_or_makes_one_up(self):
        for gained in ({}, {"e2": []}, {"e2": ["c"], "e1": ["a"]}):
            self.watch(**gained)
            self.noticed_by(mention_changes.watchlists_name_what_changed)

    def test_a_watchlist_that_misses_a_revision_or_makes_one_up(self):
        for revised in ([], ["a", "b"]):
            self.watch(revised, e2=["c"])
            self.noticed_by(mention_changes.watchlists_name_what_changed)

    def test_a_watchlist_with_an_id_that_came_later_and_is_ambiguous(self):
        into = [{"entity": entity, "mentions": 1} for entity in ("e1", "e2")]
        fate = {"epoch": 3, "entity": "e9", "mentions": 2, "into": into}
        for candidates, gained, allowed in [
            (["e2", "e1"], [], True),
            (["e1"], [], False),
            (["e1", "e2"], ["c"], False),
            (None, [], False),
        ]:
            self.watch(e2=["c"], **({"e9": gained} if candidates else {}))
            self.record.feed(3, [fate | {"kind": "merged"}], [fate | {"kind": "ambiguous"}])
            self.record["watch"]["asked"]["entities"].append("e9")
            for entry in self.record["watch"]["body"]["entities"]:
                entry.update({"candidates": candidates} if entry["id"] == "e9" else {})
            if allowed:
                self.is_allowed()
            else:
                self.noticed_by(mention_changes.watchlists_name_what_changed)

    def test_a_history_with_a_wrong_epoch_or_entity(self):
        for stay in ((1, "e2"), (3, "e2"), (2, "e1")):
            self.history_of_c(stay)
            self.noticed_by(mention_changes.histories_are_those_of_the_changes)
