# A replay numbered parties without seeing withdrawals

- **Found by:** the tester of the new rules for the record.
- **Showed:** after a restore to a time, parties had other ids, so withdrawn and erased ones were served again. It took a dropped source whose filing then got other parties, or a withdrawal of a number that was not in use yet.
- **Cause:** a replay numbers the lines of all its epochs in one pass, and knew only the withdrawals that were stored before it.
- **Fix:** an id that is asked also answers with its replayed withdrawals, which count after their epoch's lines. A later command's body then replaces a withdrawn one in the roster, as it does in admission.
- **Test:** `PartyNumberingTest`.
- **Left:** the roster has a rough copy of admission's rule, without every cover's ticket. A late retry between two withdrawals may still be numbered otherwise in a replay.
