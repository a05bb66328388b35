# An export holds its epoch by a lease

**The problem.** An epoch was retired ten minutes after the next. Under a feed, any longer export got a 410, and three billion mentions would have needed five million a second.
With a retention of 2 s and a slow link, an export of 20,000 mentions showed it.

**The design.** A gateway renews a lease for each epoch that it streams. The collector retires the epochs around a leased one, and the pointer lists that one as *held*.
Its record and model stay, and nothing else does. A purge ignores the leases.

None of the other options was built, so they have no figures.

| option | why not |
| --- | --- |
| Raise the retention | The operator has to guess the export's time, and pays for it with every epoch |
| Stop retiring at the oldest leased epoch | The simplest. But all that compaction writes during an export of hours would stay on the disks, and a manifest for each second in ZooKeeper |
| An ephemeral znode for each stream | A write for each request, and nothing holds the epoch between two slices, or while a client changes gateways |
| A time of expiry in the lease | It compares the clocks of two machines |
| A version in the lease, timed in the collector's memory | A distributor that changes often would never end a lease |
| A pin in the manifest | Taking or ending it needs an epoch, and a backup has to work while epochs fail |

So the lease holds its own idle time. The collector adds to it in each round, by at most 10 s, since no gateway can renew during an outage. A renewal resets it, and writes nothing if it is reset already.
By construction that makes about two writes to ZooKeeper in each round of 5 s, however many gateways and requests there are. Each gateway with an open stream also reads the znode every 3 s.

Streams alone were not enough for `coref export`: it checks its files after the last stream, which takes long for a large slice, and the next slice may follow on the same machine. So it also asks for `?hold=true` every 3 s.

**What is left.** A stream that begins just as its epoch expires can lose the race with the collector, and breaks, unless [`hold=true`](bugs/backups/hold-answers-before-its-lease.md) was answered first. A reader who never stops keeps one copy of the record for as long.
