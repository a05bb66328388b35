# Making and revoking in order, without a clock

**The problem.** A mention needs no order: the client gives it a revision. A decision is made, revoked
and made again by requests that carry none, at any gateway, perhaps all before the next epoch. The log
is one stream for each gateway, so it does not say which came first. A retry must change nothing, and
wall clocks may decide nothing.

**The options.** We thought each through against "make, revoke, make" and a retry, and built only the last.

| order by | fails when |
| --- | --- |
| a new id for each request | a retry makes a second decision, and revoking the first leaves it |
| how often the newest snapshot shows it revoked | it is made again before the revocation is published: that looks like a repeat, and an acknowledged decision is lost |
| the epoch at the gateway | both requests fall in one epoch, which is the usual undo |
| a counter in ZooKeeper | never, but each ruling costs a write there |

So a gateway takes a *ticket* before it appends: the version of a znode, or a number in a synced file
for `serve`. Of a decision's rulings the highest ticket holds, in whatever order they are read. People
make a few decisions a second; `serve` took 230 to 700 a second from eight threads of
`bench/analysts URL CORPUS chain` on a busy 32-core Xeon VM. A ticket that comes after its request was
answered with a 503 is dropped, since it could outrank what the client has sent since.

A decision's id spells out its kind and its two mentions. So a retry is the same decision, and it can
be revoked before any snapshot has it.

**Unknown mentions are refused,** with a 404 that names them. Keeping the decision until its mentions
come would turn a typo into a decision that waits for ever, and would make every new mention look for
one. Mentions were never deleted then, so what the gateway had seen stayed true. ([Erasure](erasure.md) came later, and takes a mention's decisions with it.) The price is that a program
has to wait for a snapshot between sending mentions and deciding on them.
