# A request that its client gave up undid a later revocation

**How it showed.** `late-request-undoes`: a grant and a decision were held up in the network, sent again, revoked, and then delivered. Both came back.

**Cause.** A change took its place in the order when it arrived, and nothing looked whether its client was still there.

**Fix.** A change is dropped if its connection has closed; that is looked at after its place in the order is fixed. Since a close can be lost too, our clients draw a ticket before their first try.
An older ticket loses: a decision by the order that it always had, a change of rights or settings with a 409. A removal yields to no ticket, or its target could hold it off.

**Without a ticket,** a late try whose close is lost is the same bytes as a new request (`late-request-without-ticket`; found by the outside check). So the table of users remembers who has ever lost a right or was removed,
and a grant to them needs a ticket. Adding a user, other grants and taking rights away need none.

**Still open for decisions** (`late-decision-without-ticket`). The contract has a plain `POST /v1/decisions`, and P48 says that one which begins after a revocation holds. The late try has the same bytes, so any answer is wrong for one of the two. These lost, on paper:

- Refusing a plain POST that repeats a revoked decision breaks that contract, and a gateway does not see a revocation until a snapshot has it.
- A redirect to an address with a ticket would tell a live client from one that has gone, but `curl` and Python's `urllib` do not follow it with a POST.
- Refusing on a connection that is older than the revocation misses a try that waited in a proxy, and refuses honest clients that keep their connections.

**Test.** `UsersTest`: `aDecisionWhoseClientHasHungUpIsNotStored`, `aLateTryWithATicketUndoesNothing`, `aGrantWithoutATicketUndoesNeitherTheLossOfARightNorARemoval`.

**Cost.** Two new routes, and one more request and write for each such change. A few milliseconds for each audited change. The table of users has two new fields, `changedAt` and `everRestricted`.
A script that gives rights back with a plain `PUT` now gets a 409, which says how to draw a ticket.
