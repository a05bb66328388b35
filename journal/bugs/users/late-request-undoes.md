# A request that its client gave up undid a later revocation

**How it showed.** `late-request-undoes`: a grant and a decision were held up in the network, sent again, revoked, and then delivered. Both came back.

**Cause.** A change took its place in the order when it arrived, and nothing looked whether its client was still there.

**Fix.** A change is dropped if its connection has closed; that is looked at after its place in the order is fixed. Since a close can be lost too, our clients draw a ticket before their first try.
An older ticket loses: a decision by the order that it always had, a change of rights or settings with a 409. [A removal](late-removal.md) has rules of its own.

**Without a ticket,** a late try whose close is lost is the same bytes as a new request (`late-request-without-ticket`; found by the outside check). So the table of users remembers who has ever lost a right or was removed,
and a grant to them needs a ticket. Adding a user, other grants and taking rights away need none. Turning `log_searches` off counts as a grant.

**Test.** `UsersTest`: `aDecisionWhoseClientHasHungUpIsNotStored`, `aLateTryWithATicketUndoesNothing`, `aGrantWithoutATicketUndoesNeitherTheLossOfARightNorARemoval`, `aLateTryWithoutATicketDoesNotEndTheLoggingOfSearches`.

**Cost.** Two new routes, and one more request and write for each such change. A few milliseconds for each audited change. The table of users has two new fields, `changedAt` and `everRestricted`.
A script that gives rights back with a plain `PUT`, or turns the logging off a second time, now gets a 409, which says how to draw a ticket.

## Given up

For decisions this was later reversed: [a plain request may not undo a revocation](../../late-requests-without-a-ticket.md).

**Decisions** (`late-decision-without-ticket`). The contract has a plain `POST /v1/decisions`. Take two histories. In one, an analyst decides, revokes, and decides again. In the other, the first try of the decision is held up, the second is
answered, the decision is revoked, and a proxy then delivers the first try on a new connection and waits for the answer. The service gets the same bytes, on the same connections, at the same times, so it does the same in both.
P48 and the case `decided-again` need the decision to hold in the first, and P134 needs it revoked in the second. Only the client can tell them apart, and a ticket is how it does. A plain revocation is the mirror image. What else was considered:

- Refusing a plain POST that repeats a revoked decision fails `decided-again`.
- A redirect to an address with a ticket would tell a live client from one that has gone, but `curl` and Python's `urllib` do not follow it with a POST. An interim answer is swallowed by the proxy.
- Refusing on a connection that is older than the revocation misses a try that waited in a proxy, and refuses honest clients that keep their connections.

**Users.** The same pair of histories exists for every plain request, so one of the two has to be served wrongly. Where anything hints at an earlier try, we refuse what gives access. Two kinds are left:

- A request without a ticket that takes rights away, removes a user or turns the logging on is never refused. A late one can undo a later grant, which the trail shows and a new grant mends. Refusing it would let a user keep access that an operator has just ended.
- A grant that was given up, was never sent again, and arrives while its user has only ever gained rights by plain requests (`UsersTest.aLateGrantStillUndoesALaterOneIfNoneHasATicket`). The service has seen nothing but "add the user" and "grant more",
  which is the ordinary use of that route, and has to work (P65).

## Why no fix is possible

The contract has a bare `POST /v1/decisions`, and the manual of every release says that "the request that began after the other was answered wins". Let P be such a POST, and R its revocation.

1. A program sends P, R and P, each after the last was answered. By the manual, the decision has to stand.
2. A program sends P, which a proxy holds. It gives up, and sends P and R. The proxy then delivers the first P on an open connection. The decision should stay revoked.

In both, the service receives P, R and P, with the same bytes at the same times. So it does the same in both until it sends something that only a live client reacts to.
A program that follows the manual need react to nothing but the final answer: it may take any 3xx or 4xx for a failure. It does repeat P after a 503, so we considered answering the first P after a revocation with one.
But the repeat is again the same bytes, so two held tries pass that test, and a `curl` without retries would fail in history 1. Any number of such rounds has the same flaw.
So whatever is right in 1 is wrong in 2. `late-decision-without-ticket` sends exactly the requests of history 1, and can hold only if that program breaks.

The pages and the Python client send a ticket with every decision and revocation, and no command makes either.

## A property of the API

docs/api.md states that a request of unknown outcome may take effect later, and that a ticket prevents it. Two other ways were considered, and not built.
Requiring a ticket breaks every client that posts plainly. Giving a plain POST the ticket 0 means that it never undoes a revocation, so an analyst who decides again would get a 200 and no effect. That is common, and a late try is rare.
