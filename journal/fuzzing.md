# Fuzzing that luck cannot fail

A test that depended on luck had already failed our build once, and a fuzzer is a machine for chance. So `./test` only replays: Jazzer's
inputs are saved, and Schemathesis has a fixed seed (we logged two runs: the same 1,547 requests). The search is a command of its own ([testing](../docs/testing.md#fuzzing)).

We did not use Jazzer's JUnit integration, which replays too. It installs its agent in the JVM that all of a module's tests share. Our
targets are plain classes, and the replay needs no Jazzer at all.

## What was found

| | after | | mended by |
| --- | --- | --- | --- |
| Parquet | under 30 s | A footer that claims a huge column made the library allocate it: out of memory, from a file of 2 kB | checking the claims against the file's size |
| a saved model | under 30 s | With a valid checksum and a short body: a bare `IndexOutOfBoundsException`. Beside it we saw an array sized by an unchecked count | a message, and a bounded count |
| a segment | under a minute, twice | A wrong list of tables, and a compressed block read as plain, threw exceptions that no caller takes for a bad copy | refusing both as corrupt, and checking the index against its header |

**A wrong guess.** We expected Jazzer to forge checksums by itself, since it sees the comparisons. Half a million raw segments found
nothing, and reached no more code than random damage did (208 edges against 207). Once the target forged the checksum of the list of tables,
the findings came at once. Only our own code writes segments, so these needed a bug of ours or a one in four billion accident. The blocks'
and the indexes' checksums are still not forged.

## What was not

After the mending, `cli/fuzz NAME 150` found nothing (`bef7fe8`, one core each of a shared 32-core Xeon VM at 2.3 GHz):

| | ndjson | features | csv | parquet | cursor | model | segment | damage |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousands of inputs | 158 | 176 | 275 | 181 | 23,946 | 4,742 | 3,117 | 138 |

Nor did 233,000 more of Parquet with the library itself instrumented. These are minutes, not the days that fuzzing deserves. We suspect one hole that it did not reach: that Parquet's
library also trusts the size that a page's header claims, so that a crafted file could make `ingest` or `resolve` run out of memory. No server reads Parquet.

`features` matters most. A mention that makes the name parser throw is already in the log, and would fail every epoch for good.

Schemathesis, with 600 random examples for each of 28 operations against `serve` in a heap of 512 MB, got no 500 and no answer that the
OpenAPI file does not describe (`COREF_FUZZ_EXAMPLES=600`, 330 s). Random ids end at a 404, so a second test revises, rules on and explains mentions that exist. What
all that left behind was exported, and verified.
