# Restarting a cluster with one command

## The problem

An operator restarted each node by hand, and read the status in between. At 38 s a node, 2,000 nodes would take 21 hours. The margin that the manual named was about storage alone,
so a step could begin while the last one's epoch had yet to end.

## How a node restarts

| option | |
| --- | --- |
| It exits, and its service manager starts it | A node of `cluster up`, or one that was started by hand, would stay down |
| The supervisor restarts only its children | It takes up no edited settings, and the supervisor keeps its old Java |
| The supervisor runs again inside its JVM | Its threads and caches were not made to end |
| **It runs its own command line again, with `execvp`** | A real start, under the same pid and process group, so systemd and a container notice nothing. It needs `/proc` |

## When the next step may begin

A whole zone goes at once only if three voters and three disks stay, since every write needs them. The command asks a server for the cluster's state over the nodes' own protocol,
so it needs neither a token nor trust in the HTTPS certificate. That state is some seconds old, and could still be the sound one from before the step. So the command first waits
for each node to show a new run and to be ready, and then for three sound answers in a row.

All nodes check their files before any restarts. Otherwise a mistyped setting would take down a zone, and leave it down.

## Measured

One run each, with all nodes on three cores of a busy machine, a feed of 20 mentions a second and look-ups.

| | steps | took | longest wait of a mention | requests that failed at all nodes |
| --- | --- | --- | --- | --- |
| 6 nodes in 3 zones (`cases/clusters/restart-by-zones`) | 3 | 195 s | 10 s | 0 of 2,609 |
| 8 nodes without zones (`cases/clusters/growth-under-load`) | 8 | under 300 s | 19 s | 0 of 4,307 |

## What went wrong

The first run found that a node with `auto-split` set wrote nothing to `node.log`: parsing the setting loaded a class with a logger before logging was set up. The case now reads that log.

## Not built: rolling upgrades

Stages are serialized classes, so a distributor uses only the workers of its own release. During a rolling upgrade a part of the nodes would run all shards, and fetch their files.
A safe one needs both releases on every node, and a switch of all workers between two epochs. Until then, a node refuses a restart by the command of another release.
