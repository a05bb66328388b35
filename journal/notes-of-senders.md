# What one run of `ingest` tells another

## The problem

Two commands exited with 0 though records were missing, and neither could have known by itself.
A Kafka feed could not see that its topic had been created again, since Kafka deletes a group's offsets with the topic. A client with `--part` could not see that the others had named other folders.

## Where it is kept

The options were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| a file beside the client | feeds run in containers, and parts on different machines |
| another topic in Kafka | a reader may not create one |
| the ingest log and the snapshot | a new table of the record, and an epoch before it can be read |
| **a small document beside the epoch pointer** (`POST /v1/notes/KIND`) | chosen. No backup has it, and it keeps the last 4,096 notes of a kind |

Keys are hashes, so the notes name no topic and no file. The tokens that are bound to a source have documents of their own.

## Parts

Each part notes a sample of its listing: the five files with the lowest hashes of their names, each hashed with its size and its start. Two listings are of one folder if most of the smaller sample is in the other.
A path would not do: one folder has several mount points, and one path is another folder on each machine. A hash of the whole listing would not do either, since files arrive between listings.

| if another part has not listed these files | |
| --- | --- |
| send its share too | chosen for a base, whose clients start together and may name their own files. Sending twice only costs time |
| the same without `--base` | rejected at first, since parts may run one after the other, and the first sends everything. [Chosen later](bugs/connectors/early-part-leaves-files-unsent.md) for parts that have not begun, with a note that claims each share |
| exit 1 if its latest listing is one that this part never had | chosen without `--base`. Two different folders that are loaded at once, with the same number of parts, can cause a false alarm, and so can an abandoned load. Running the command again, once all parts have begun, clears it |

## A part that was killed

A killed run left the same note as a running one, so a later client left a share to it and exited with 0: 10 of 20 mentions were stored (`killed-part-hides-another-source`).

| option | |
| --- | --- |
| put the options into the note's checksum | done, but not enough: a run that is killed before it sends hides its share from a run with the same options too |
| count only the runs that have finished | every client would wait for the slowest, or send its share again. [Chosen later](bugs/connectors/part-killed-near-the-end-is-not-taken-over.md), beside the heartbeats |
| an expiry time in the note | it needs the clients' clocks to agree |
| **each run renews a heartbeat, and marks it when it has finished** | chosen (`PartHeartbeats`). A client times only the changes that it sees. Six missed heartbeats, about 19 s with two parts, make a run dead |

All parts write one document, so the interval grows by 0.1 s with each part. A base takes an older note on trust when it begins, since waiting for a heartbeat would delay every base, and checks the others when its own share is sent.
