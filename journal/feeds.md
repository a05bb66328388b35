# Feeds: rejects, filings, and where mentions are read from

## The problem

Trying the product as a user showed that `ingest` refused a folder that `resolve` read, that Kafka and S3 needed the user's own code, and that one bad line would block such code for ever.

## Decisions

The alternatives in this section were reasoned about, and not built.

**The client finds bad lines.** A parameter that makes the gateway skip them would save the client one parse. But a 200 would no longer mean that every line is stored, and rows of tables and overlong lines have to be judged by the client anyway.
With `--rejects` the first reading of the files is dropped, since no line can stop the others.

**The rejects file is appended to, and skips entries that it has.** Replacing it would lose the rejects of a stream's earlier runs. Appending alone would double those between the last commit and a crash.

**A filing is looked for only after a line has failed as a mention.** So the gateway does no further work for an ordinary line, and every line that was a mention stays one. A filing pays for the failed parse.
Its other fields go under `_filing`: as fields of the mention they would be evidence, and dropping them would lose data.

**Kafka is read in windows.** The client polls and sends for up to two seconds, waits for every acknowledgement, syncs the rejects, and commits its positions. Tracking offsets for each request would avoid that wait, but needs its own bookkeeping across rebalances.
`auto.offset.reset` is `none`, since `earliest` silently passes over records that have expired unread. `--until-end` looks at the whole group's commits, since a member that has no partitions yet would think that it is done.

**An S3 object is an `InputFile`,** so every format, the checks and the base load work on it unchanged. Hadoop's S3A would have needed an SDK of 686 MB. Each request names the listed ETag, so that a resumed download cannot join two versions.

**Clients divide a folder by the files' names.** Taking every Nth file of the listing is more even, but a file that arrives between two clients' listings shifts the others, and some are then sent by nobody.
A plain hash leaves about a third of N clients idle on N files, so the numbers in a name are added to the hash of the rest.

## What went wrong, and what was measured

At first an entry of the rejects was known by all its bytes. The test of a repeated command then found one twice: the reason for too high a revision names a limit that grows with each epoch. The reason is now left out of the comparison.

The aim was 80% of a local file's speed. By the medians in [Feeds](#the-speed-of-each-source), S3 has 89% and Kafka 96%, but single runs of one source differ by more than that, and the worst pair was 73% for S3.
The client's CPU time is steadier: `--rejects` by itself adds 2 µs a mention, and S3 or Kafka about 3 more, the loading of their classes included. A distant store, and a prefix of many small objects, were not timed. A client reads one object at a time.

## The speed of each source

The time until 500,000 generated mentions (154 MB of NDJSON) are acknowledged by a new `coref serve --backlog 2000000`, with the client's start.
The client, the service and the source shared four cores of a busy machine, on loopback, so the times are rough. Files and S3 had `--no-check`. These are medians of three runs in turn, with their ranges.

| source | seconds | the client's CPU seconds |
| --- | --- | --- |
| a local file | 9.0 (8.2 to 10.0) | 5.4 |
| a local file, with `--rejects` | 8.7 (7.5 to 13.2) | 6.5 |
| S3, with `--rejects` | 10.1 (8.5 to 11.2) | 7.8 |
| Kafka with four partitions, with `--rejects` | 9.4 (7.6 to 9.5) | 8.1 |
