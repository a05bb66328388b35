"""Which missing parties of a corrected filing the checker accepts."""

import json
import random
import unittest
from unittest.mock import Mock

from corefcheck.clients.correctors import Answer, Filing

ANN, BOB, CY, DI = "Ann Quill", "Bob Reed", "Cy Marsh", "Di Fenn"


class WithheldPartiesTest(unittest.TestCase):
    def setUp(self):
        self.caller = Mock(rng=random.Random(1))
        self.filing = Filing(self.caller, "f")
        self.revision = 1
        self.send(ANN, BOB, CY)
        self.assertTrue(self.accepts([ANN, BOB, CY]))

    def send(self, *parties):
        self.revision += 1
        self.filing.send_line(list(parties))

    def accepts(self, served, places=(), name="(withheld party)"):
        ids = {party: f"f#{number}" for number, party in enumerate((ANN, BOB, CY, DI), 1)}
        mentions = [{"mention": {"id": ids[party], "name": party, "revision": self.revision}} for party in served]
        conflict = {"id": f"f#withheld-in-{self.revision}", "rejected": {"name": name, "_withheld": {"places": places}}}
        body = {"mentions": mentions, "conflicts": [conflict] if places else [], "next": None}
        self.caller.call.return_value = Answer(200, 7, json.dumps(body))
        self.caller.record.reset_mock()
        self.filing.check({ids[party]: self.revision for party in served})
        return all(call.args[1] for call in self.caller.record.probe.call_args_list)

    def test_a_newcomer_beside_a_missing_erased_party_is_withheld_and_reported_without_text(self):
        self.filing.erase(BOB)
        self.send(ANN, DI)
        self.assertTrue(self.accepts([ANN], [2]))
        self.assertFalse(self.accepts([ANN]))
        self.assertFalse(self.accepts([ANN], [1]))
        self.assertFalse(self.accepts([ANN], [2, 3]))
        self.assertFalse(self.accepts([ANN], [2], name=DI))
        self.assertFalse(self.accepts([ANN, DI]))
        self.assertFalse(self.accepts([ANN, DI], [2]))

    def test_nobody_is_withheld_without_an_erasure(self):
        self.send(ANN, DI)
        self.assertFalse(self.accepts([ANN], [2]))

    def test_nobody_is_withheld_from_a_line_that_has_every_erased_party(self):
        self.filing.erase(BOB)
        self.send(ANN, DI, BOB)
        self.assertFalse(self.accepts([ANN], [2]))
        self.assertFalse(self.accepts([ANN, DI, BOB]))
        self.assertTrue(self.accepts([ANN, DI]))

    def test_a_stored_party_is_never_withheld_even_if_no_snapshot_has_served_it(self):
        self.send(ANN, DI)
        self.send(ANN)
        self.assertTrue(self.accepts([ANN]))
        self.filing.erase(BOB)
        self.send(ANN, DI, CY)
        self.assertFalse(self.accepts([ANN, CY], [2]))
        self.assertFalse(self.accepts([ANN, DI], [3]))
        self.assertTrue(self.accepts([ANN, DI, CY]))

    def test_a_newcomer_just_before_an_erasure_is_served_or_reported(self):
        self.send(ANN, DI)
        self.filing.erase(BOB)
        self.assertTrue(self.accepts([ANN], [2]))
        self.assertFalse(self.accepts([ANN]))
        self.assertFalse(self.accepts([ANN, DI], [2]))
        self.assertTrue(self.accepts([ANN, DI]))

    def test_an_erasure_withholds_nobody_whom_a_snapshot_has_served(self):
        self.send(ANN, DI)
        self.assertTrue(self.accepts([ANN, DI]))
        self.filing.erase(BOB)
        self.assertFalse(self.accepts([ANN], [2]))
