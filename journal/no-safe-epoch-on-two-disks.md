# After an interrupted publish, two of three voters may have no epoch to serve

**The problem.** Voter L dies while epoch E+1 is staged, and voter A then restarts. A and B [answer no query](bugs/voters/staged-epoch-stops-queries.md) until there is a third voter. We wanted them to serve E. They cannot, and they cannot serve E+1 either.

A and B are in exactly the same state after each of these histories, since A cannot tell its disk from an old copy:

1. All three logged the staging. B was cut off. L and A moved the pointer, and answered a client from E+1. L died, and A came back with a copy of its disk from before the move.
2. L was cut off before the staging, which only A and B logged. L died, and A restarted.

| they serve | what breaks |
| --- | --- |
| E | In history 1 a client sees E after E+1. That takes one old disk, and two stale ones if L is declared lost, which the bounds allow |
| E+1 | In history 2 it is on two disks. If those are lost and L returns, another E+1 is published. Declaring L lost rules that return out, but the epoch would still be confirmed on two disks |

**Options that do not help,** by reasoning alone:

| option | why not |
| --- | --- |
| Ask the nodes for the newest epoch that they have served | In history 1 only L and the lost part of A's disk know |
| Serve E+1 only once the move is on three disks too | Queries have to go on with one voter away. So some last write tells two voters to switch, and the third may lack it. The same two histories then apply to that write |
| Believe B, which has run without a break | B lost its quorum when A stopped, and cannot tell that from having been cut off |
| Serve E if B never confirmed the staging | It is safe, but B has nearly always confirmed it: the publish waits for L |

**The choice.** The 503 stays, as promise 3 demands of a node that cannot be sure. `/readyz` names the remedy. With four or more voters every commit is on three disks, and any quorum completes the publish.
The case `restart-during-an-interrupted-publish` shows the wait, and that an added node ends it with nothing lost.
