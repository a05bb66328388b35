# Saying no to a feed, and knowing when it is in

The next epoch of a load now [arrives while one runs](loading-a-base.md#ingest-beside-the-epoch), so epochs on a cluster no longer alternate in size.

## Backpressure

An epoch must take everything that was acknowledged (promise 5), so only the gateways can bound its
size. Each knows just its own backlog: what it acknowledged beyond the published cut.

An equal share for each gateway would give a feed that knows one URL an eighth of an epoch on eight
nodes, and each epoch has a fixed cost. The whole limit for each would let eight feeds make an epoch
eight times too large. So a gateway may always fill its share, and only when it wants more does it ask
the others, in a group of 32, what they leave unused. The worst case is about twice the limit. This was
decided on paper. Long mentions count by their bytes, since 50,000 lines of a megabyte are no 50,000
mentions.

One effect we did not foresee. Under overload, epochs alternate between large and tiny: loading
200,000 mentions into `COREF_JAVA_OPTS=-Xmx512m coref serve --threads 2` gave epochs of 61,934, 3,474,
61,509, 3,399, 59,417 and 3,378. The large epoch counts as backlog until it is published, so nothing
waits when the next one is cut. Counting only what has come since the last publish would halve the
number of epochs, but an epoch that is repeated after a failure would then be twice as large, just when
the cluster is weakest. We left it. A day of 3% is well below the limit; only the first load pays.

## Slow clients

Every bound is on what a client makes us hold, and when one is reached the slowest client loses, not
the newest: the upload that has been arriving longest, the connection idle longest, the reply unread
longest. Refusing the newcomer would let two stalled uploads close a node to ingest.

Tests corrected us twice. We expected a client that pipelines requests and never reads to pile up
replies; Vert.x stops reading from it, so it holds one. And our first bound on unread replies hung up on
a prompt reader whose one reply was over the budget, because a write is flushed a moment after it is made.

## `ingest --wait`

Comparing the snapshot's count with the number sent is wrong with repeats, revisions or a second
writer. Waiting for epoch E+2 is right, but an idle system never publishes it. Sending a repeated
mention until it comes is right and ends, but costs an epoch or two, seconds on a cluster, and may
leave one running after the command has returned.

So the client asks each gateway that acknowledged its mentions whether anything still waits there.
Acknowledgements carry an id of the gateway's run, since a restarted one would say "nothing" and mean
"nothing that I know of". With other writers that answer never comes, but then epochs do, and E+2
decides. Only if a gateway is gone does the client fall back on the repeated mention.
