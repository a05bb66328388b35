# Tests side by side

**Problem.** `./test` took 33 to 35 minutes on 32 cores. It ran two lanes, each nearly serial. Maven starts a module's tests only after those of the
module before it, and nine of the eleven modules form a chain. Tests that start a cluster ran one at a time, since another could take the port of a node that a test had killed.

**Chosen.** After one build, `testrunner/` runs about 156 independent jobs, the longest first. JUnit's console launcher starts the Java tests, so no module waits for another.
Each job has a network namespace of its own, which removes the race for ports with no change to any test. Three classes whose methods each start a cluster are divided among several jobs.
Error Prone runs on a copy, as one more job.

| run | cores given | what else ran | seconds |
| --- | --- | --- | --- |
| the first | 16 | several builds and clusters; the load average reached 167 | 1,352 |
| the second | 32 | two checker clusters | 772 |
| a fresh clone of `c2d17b41` | 32 | up to two checker clusters, and the accuracy benchmark | 755 |

It was never timed on an idle machine, nor run on two cores. The changes were not measured one by one.

## Not built

- **Dealing out ports centrally.** Every fixture and script would have had to ask for its ports. Without root there are no namespaces, and jobs then run one at a time.
- **`pytest-xdist`.** One job for each file does the same with no new dependency. `test_commands.py` is now the longest job (512 s), and is the next to divide.
- **Dividing the checker's seven faults among clusters.** At about 400 s it is not the longest job, and its sequence of faults stays as it was.

**A wrong guess:** that a class of unit tests needs one core. With their threads, compilers and collectors they take more, so a slow class now counts as two.
