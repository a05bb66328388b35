# A decision that was made again was overlooked while it waited

**Found by** an independent test of [the admission of decisions](../../admitting-decisions.md).

**How it showed.** After a Different was revoked and made again during a feed, 4 and 9 of 10 merges of the same suggestion got a 200. A link that was made again let a chain reach 10,202 decisions.

**Cause.** An admitted decision was forgotten as soon as a snapshot showed it standing, though it stood there by its older ticket.

**Fix.** It is kept until two epochs after its request has ended, and looked up again in each.

**Test.** `DecisionAdmissionTest`, and the cases `answer-made-again-is-overlooked` and `link-made-again-outruns-the-limit`.

**Cost.** Each decision is looked up in one or two more epochs, and for half a minute longer at other gateways that take decisions.
