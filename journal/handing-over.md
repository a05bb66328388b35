# Passing the distributor's post on

## The problem

Every change of distributor waited for a ZooKeeper session to end: 10 s, and 24 s from 1,024 shards on. That was so after a crash on a live node, and mostly after SIGTERM too, although the docs said "at once".
A pause of ZooKeeper's leader also deposed a healthy distributor on another node. On Spark the cold executors hid all this. With resident workers the session is most of the delay.

## How it was measured

A shared 32-core VM with a load average of 40 to 200, so differences of a second or two mean little. The times are from the distributors' logs, and each figure is one fault.

- **Feed:** four nodes on eight cores, 20,000 mentions and 40 more a second.
- **Day:** five nodes pinned to a core each, 100,000 mentions and days of 30,000. The fault comes 2 s into the day's epoch.

## The election

Each fault meets one of the changes alone. Seconds, with the feed and resident workers, at `006710fc` and `f47ed182`. "Wait" is the longest from an acknowledgement to its snapshot, and is 1 to 3 s without a fault or a refit.

| fault | change | until elected, before | after | wait, before | after |
| --- | --- | --- | --- | --- | --- |
| SIGTERM to the supervisor | the candidate stops first | 11.6, 10.1 | 0.1 | 14.6, 12.7 | 4.5 |
| SIGKILL to the distributor | the supervisor deletes its znode | 10.3, 10.4 | 0.4 | 14.7, 17.0 | 3.1 |
| node killed | the next in line pings it | 10.6, 10.6 | 3.6 | 14.1, 13.4 | 8.4 |
| node paused | the same | 13.9, 9.9 | 3.7 | 17.0, 13.1 | 8.4 |
| SIGTERM to all of the node's processes | | 0.1 | 1.1 | 3.0 | 3.8 |
| only the distributor paused | none | 10.6 | 10.1 | 13.4 | 14.0 |

On Spark before, SIGTERM took 11.5, 0.2 and 11.8 s, and a crash 10.4 and 10.0 s.

**A planned stop** was a race. The supervisor stopped all children together, and the candidate had a second to close a session whose voter was dying. Now the candidate stops first.
Whether or not it has closed its session, the supervisor then deletes its znode, as after a crash. A drain stopped the voter first, and only once it was replaced. Now a draining node does not stand while another voter's node can. The successor was elected 5 s after the drain command was launched, which includes that command's own start.

**A crash.** A candidate's znode names its node and its pid, and the supervisor deletes only that of a process which it has seen end. "All of this node's znodes" would be simpler, but a retry after an outage of ZooKeeper could then hit the next process.
Paths are never used again, so a request that arrives late is harmless too. A new candidate clears its own node's znodes before it stands, for the case that the supervisor died as well.

**A silent node.** We rejected a shorter session, on paper. It has to outlast an election of ZooKeeper's leader (4 s when that is paused), and a full collection of the distributor's heap during a fit.
Neither keeps the node's supervisor and voter from answering, so the next in line pings those, and deletes the leader's znode after three silent rounds. A round counts only if its own supervisor answers.
Only the next in line does so: if all did, any one broken link would depose somebody. If both are lost, the session decides as before.

This is off on Spark. There it would save 6 s of about 80, and turn a pause of 4 to 10 s into those 80.

Safety rests on none of this. Every write of a leader is conditional on its znode, whoever deleted it.

## The successor

Days, with resident workers. Seconds from the election until the epoch takes up its mentions:

| | | |
| --- | --- | --- |
| not prepared | 1.9, 2.0, 1.8 | it had to be next in line for 30 to 60 s, which a second fault or a rolling restart does not allow |
| storage opened a few seconds earlier | 2.1 | |
| prepared after 3 to 6 s, with the manifest, the log and the model read once | 1.3, 1.1, 1.6 | at a higher load |

Of what is left, 0.8 s is the wait to see whether a burst goes on. We left that alone.

After a pause the successor spent 3.2 s more to find that the same node's worker was silent. It now leaves that node out for the length of a session, and the log no longer shows that wait. The day's total is too noisy to show the gain.

| a day, s | without a fault | crash | node killed | node paused | distributor paused |
| --- | --- | --- | --- | --- | --- |
| the election's changes alone, load 100 to 120 | 8.3, 14.1, 8.7, 9.6, 7.0 | 25.2 | 14.7 | 25.6 | 22.4 |
| with these two, load 170 to 200 | 20.8, 10.4, 7.1 | 15.1 | 19.6 | 49.7 | |
| the same, load 95 to 120 | 6.6, 8.8, 7.7 | | | 17.8, 17.9 | |

The first day after the load is left out (26, 32 and 9 s). At the lower load a paused node made a day about 10 s late, within the aim of 15 s. **One run missed it by far:** the handover took 5 s and the epoch 40 s, while a test suite shared its cores.
Workers also wait for the paused node's bookie, and we did not separate the two. A successor does the epoch again from its start, so the work that was done always adds to the delay.

## A pause of ZooKeeper's leader

The active Spark master exits when its connection breaks. Spark asks the master once to kill the paused node's executor, and removes it only after the answer. The request was lost, and our remedy for that was to resign.
Asking again does not help, since Spark skips an executor that it has asked for before. We had the driver send its scheduler the removal itself, 4 s after Spark should have. That message is not public API.
With the leader's node paused for 35 s the distributor kept its post, and the longest wait was 13 s (4 s with resident workers). Before, it lost the post in three runs of three.

Our first test only marked the executor as asked for, and passed without the fix: Spark then skips the request and removes it anyway. The second test paused the master.

**That fix was taken out again** (it is the commit "Remove a silent executor without Spark's master"). `SparkApiRuleTest` allows only Spark's documented API, and Spark is about to leave the service.
So the figures for Spark above are not those of the release: there the distributor still loses its post. Resident workers never needed the fix.

## A rolling restart

Four nodes of one core under the feed, in the worst order: each time the distributor's node, unless it has been done.
With resident workers there were 59 epochs in 216 s, and the longest wait was 31 s. Each of the four elections came as the old distributor ended.
**On Spark it still fails:** no epoch in 208 s, and a wait of 242 s. The post moved as promptly, but each successor starts all executors cold, and was stopped before its first epoch.
We did not try passing the post to the node that was restarted last. It would save two or three of those starts, on an engine that is about to go.

## Tests

`HandoverTest` stands for election in the names of real supervisors' children, on a session that stays alive, so it needs no clock to know that no session was waited for.
The others are `SilentLeaderCheckTest` and `DistributorProcessesTest`.
