# Starting quickly

**The problem.** A node is six JVMs, which took 26 to 36 s of CPU to start. `cold-start-under-overload` gives three nodes 120 s of one core, and failed at times.
[A class-data archive](merges-between-days.md) had made it hold, but one is valid only for one JVM and one set of jars, so a release cannot bring it.

## Who makes the archive

| option | why not |
| --- | --- |
| A dynamic archive, written when a JVM exits | Our processes are killed, and each of the six would need its own. JDK 17 does not renew one by itself |
| Each node records its classes, and makes the archive at its next start | The first start of every version would be slow, and the second too. A node that is stopped early records too little |
| In the background, during the first start | On one core it takes its time from that start, and gives it nothing. It could also outlive `cluster down` |
| **The launcher, before the first start, from a recorded list** | Chosen. The list can go out of date, which costs only speed: classes that are gone are skipped |

Only the last was built. Making the archive takes 15 to 21 s of one core on a busy machine. Leaving out the 3,700 lambdas saved a quarter of that, but each process would then make its own again.
A list from JDK 17 also works on JDK 25.

The archive lies beside the jars, so it is trusted as they are, and goes when they go. A read-only installation uses the account's cache folder.
**An archive that is cut short crashes the JVM,** even with `-XX:+VerifySharedSpaces`, which does catch overwritten bytes. So the launcher tries it in a JVM of its own first, and makes it anew if that fails.

## What it gains

Three nodes on four cores of a 32-core AMD EPYC VM, at a load of 80 to 170. CPU times there differ by a quarter from run to run.

| | without | with |
| --- | --- | --- |
| CPU seconds of all processes until the cluster serves | 97, 77 | 58 |
| of those, in the main threads | 41, 34 | 22 |
| `cold-start-under-overload`, s | 120, and failed | 76, 85 |

In those two runs the case had its core to itself. Under `./test` it shares that core with other jobs, and we have not seen it hold there. So `cases/ci.txt` still lets it fail.
At load averages of 80 to 150 it took 116 s, and 175 s when it was given longer. In that run the supervisors' children had used 135 s of the one core. So the time goes to starting 18 JVMs, and not to a wait.

`coref --version` went from 0.54 to 0.45 s, and back to 0.52 with the archive's checksum. So the other commands and the Python package, which start no node, do without it.

## Two later attempts

At a load of about 70 the first epoch came after 98 s, and the 18 JVMs had used 96 s of the core by then: servers 24, voters 20, workers 17, supervisors 16, bookies 11 and distributors 8. Compiling took about 25 s, the main threads 24, and the threads of the RPC 15. Each figure is from one run, and neither attempt was kept.

| attempt | first epoch | why not |
| --- | --- | --- |
| Only the quick compiler, in every JVM | 84 s | It gains a seventh, and servers and workers would never get the optimizing compiler |
| Status calls wait 10 s and keep their connections for 60, in case TLS handshakes are repeated | 118 s, at a higher load | The threads of the RPC used no less CPU, so that guess was wrong |
