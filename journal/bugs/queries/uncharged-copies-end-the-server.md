# Copies that no request was charged for ended the server

**Found by** an independent test of the [memory of requests](../../memory-of-requests.md).

**How it showed.** A node with eight cores ran out of memory on eight bodies of long filings with a typographic apostrophe, or on one sample of 64 rows whose stored mentions had 60,000 attributes each.

**Cause.** All mentions of a filing were built, each with a copy of its text, before any was charged, and eight parsers did so in a heap of fixed size. A sample read 64 stored mentions at once, whatever their size.

**Fix.** The gateway takes a filing's mentions one by one, and runs at most one parser for each 80 MiB of heap. A sample reads stored mentions of over 16 KiB one at a time. Charging them to the request would have refused a legal table.

**Test.** The case `uncharged-copies-end-the-server`. The two changes for filings were only tried together.

**Cost.** A node parses at most four bodies at once, not eight. A long stored mention is asked for twice. Neither was measured.
