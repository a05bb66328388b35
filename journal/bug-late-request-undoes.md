# A request that its client gave up undid a later revocation

**How it showed.** `late-request-undoes`: a grant and a decision were held up in the network, sent again, revoked, and then delivered. Both came back.

**Cause.** A change took its place in the order when it arrived, and nothing looked whether its client was still there.

**Fix.** A change is dropped if its connection has closed; that is looked at after its place in the order is fixed. Since a close can be lost too, our clients draw a ticket before their first try.
An older ticket loses: a decision by the order that it always had, a change of rights or settings with a 409. A removal yields to no ticket, or its target could hold it off.
A client that sends no ticket is safe only if its close arrives with its request (`late-request-without-ticket`). No fix is possible short of refusing such clients: the late try is the same bytes as a new request.

**Test.** `UsersTest`: `aDecisionWhoseClientHasHungUpIsNotStored`, `aLateTryWithATicketUndoesNothing`.

**Cost.** Two new routes, and one more request and write for each such change. A few milliseconds for each audited change. The table of users has a new field, `changedAt`.
