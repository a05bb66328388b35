# A salvage doubted the mentions that its log vouched for

- **Showed:** A salvage of one segment among 1,985,599 mentions recovered all of them from a backup and the held log. It listed 46,619 as `maybe-older`, though only 20 ids had ever been revised.
- **Cause:** The list was made when the record was rewritten, before the replay. It had every surviving row beneath the lost file, since that file might have replaced any of them. Keys are hashes, so that is every older mention of the file's range.
- **Fix:** If the log is whole since the last intact snapshot, it has every revision that the file had. The rewrite then lists none, and the replay lists those that it cannot settle, by the rule that it has for missing rows.
- **Still listed whole:** if an epoch's cut is unknown, since a stream may be lost with the cuts that named it; if an earlier version judged the rows; and beneath a damaged file that does not name its segment, since that may be another's.
- **Test:** The case: of 2,000 mentions with 20 revisions, none is listed. The run of two million was not repeated. `salvage-misses-a-lost-stream` loses a file of the held log and the older snapshots, and the gap is noticed.
