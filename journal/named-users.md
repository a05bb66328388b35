# Named users, and an audit trail beside erasure

## The problem

A trial as a new operator showed that 600 analysts would share one token. It could overwrite any record, its holder typed any name as a decision's author,
and taking it from one leaver meant changing the cluster's secret, which stops every node. When Ana decided, Bob revoked, and a third person decided again, only the last was left.
[The user's guide](../docs/users.md) says what there is now.

## How a revocation reaches a node that is cut off

It cannot, so such a node has to stop trusting what it knows. The options:

| | a query pays | a node that is cut off | |
| --- | --- | --- | --- |
| Ask ZooKeeper for each request | a quorum round | refuses at once | not built: the epoch's lease exists to avoid just this |
| A watch on the table of users | nothing | accepts until its session notices, and a paused process accepts on waking | not built: it gives no bound |
| Signed tokens that expire | nothing | accepts until the token expires | not built: feeds need long-lived tokens, and wall clocks would decide |
| Read the table with the epoch's lease | two rounds in place of one whenever there is no lease, as while an epoch is published | refuses with its queries | not built: it changes the code behind promise 3 |
| **A lease of its own, renewed in the background** | nothing | refuses after 5 s | chosen, and [later replaced](bugs/clusters/suspended-machine.md) by the first |

A gateway trusts its copy for 5 seconds from the start of the quorum round that confirmed it. The revoking gateway waits 5.5 seconds before it answers. So the promise needs
no clock to state: once the request is answered, no node accepts the token. Grants need no wait, because a gateway that is about to refuse reads the newest table first.
Otherwise adding 600 users in a loop would take nearly two hours. Strangers can cause those reads, so a gateway makes ten a second at most.

`bench/revocation` runs five nodes in network namespaces on one machine (32 cores, shared, at a load of about 60). It drops all packets between one node and the rest,
revokes a token at another, and asks every node a hundred times a second. Times are from the start of the revocation.

| cut off | revocation answered | last accepted by a node in touch | last accepted by the node cut off |
| --- | --- | --- | --- |
| node 1 | 5.6 s | 2.0 s | 4.9 s |
| node 2 | 5.6 s | 1.0 s | 4.5 s |
| node 3 | 5.6 s | 1.9 s | 4.1 s |
| node 4 | 5.6 s | 1.1 s | 4.5 s |
| node 5, ZooKeeper's leader | 11.1 s | 6.6 s | 4.5 s |

The node then answered 503, and 401 once the network was healed. In the last row the write had to wait for an election.

The same script asks one search 20,000 times with each kind of token, in turns. The gateway answers it from memory, so little else is timed. Of the last 10,000, the admin token, which needs no table,
had a median of 104 µs and a p99 of 271 µs; a personal token had 108 µs and 287 µs. The main job uses the admin token and was not timed again.

The cost is one small ZooKeeper transaction every two seconds from each node that has seen a user in the last half hour. By extrapolation that is 500 a second at 1,000 nodes, which has not been tried.

## Sign-in: a proxy, and not a client of our own

An OpenID client inside coref needs discovery, keys and their rotation, redirects, sessions that every node shares, and settings on every node. A reverse proxy has all that, and brings SAML, Kerberos and LDAP too.
What is left to decide is why coref believes the proxy. A list of addresses fails on shared hosts, and a secret in the nodes' settings needs a restart to change. So the proxy is a user with the right `proxy`.
Its token is hashed, revoked and audited as any other, and no node has a new setting.

The price is that an operator has to run a proxy, and that rights do not follow the provider's groups. Rights from groups would also change without an entry in the trail.

A proxy knows its users by a cookie, so a form on another site could have made a decision in an analyst's name. Hence the header `X-Requested-With`.

The test first used the PyPI package `oidc-provider-mock`. Its last version for Python 3.11 fails with the current Authlib, so the test runs npm's `oidc-provider`, which is a full provider.
That test found that the pages showed *Sign out* before they knew who was signed in, and the click was then lost.

## Where the trail is kept

| | |
| --- | --- |
| In the ingest log and the snapshots, like decisions | Exports, restores and three copies come for free. But a revocation would wait for an epoch, or for ever while epochs fail, and each logged search would bring on an epoch |
| A ledger for each gateway | Three copies at once. But there is no common order, open ledgers need recovery, and a change of rights cannot be one transaction with its entry |
| **Sequential znodes, moved to blobs in bulk** | One order, and one transaction with the table of users. ZooKeeper's heap holds only the last few MiB |

None was built but the last. Its first version had no bound while bookies were down, so logged searches could have filled the voters' heaps; now it refuses at 5,120 znodes. In a cluster of three or four nodes a new entry is certain to be on only two disks, where a mention's bytes are on three. The metadata of the mention's ledger has the same limit.

The entry is written before the action. The other order could leave a decision without an entry. This one can leave an entry without a decision, which is the lesser harm.

## Nothing overwrites it, and yet mentions are erased

The two agree only if the trail never has a mention's content. A note or a search may quote any of it.

- **Searches** are logged by what they found, and not by what was typed. That also answers the usual question better: `--about ENTITY` finds who looked at a person, under any spelling. A keyed hash of the words was considered, but it would still confirm a guess at an erased name.
- **Notes** are left out. Encrypting each with a key that an erasure destroys would keep them, but those keys would need a store that can really delete, which ZooKeeper's logs cannot. So a note is still lost when its decision is made anew.
  What the trial missed was "court order 17", and a case number in `reference` keeps that.

## A restore brings the trail back, and not the users

A backup from before someone left would let them in again, and nothing in it could say so. Restored entries are marked, since an administrator could have made them up.
