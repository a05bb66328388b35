# A stranger's flood of new connections shut the others out

**How it showed.** One client without a token opened 5,000 connections a second, each with a long URL or many requests sent ahead. Most searches of another client got no answer: their connections were closed.

**Cause.** Connections were accepted faster than the event loop read them. So a newcomer had become the idlest of 4,096 before its request was read.

**Fix.** `PacedAcceptor`: after every 128 connections, accepting waits until the loop has polled its sockets. The rest wait in the kernel's queue.

**Test.** `PacedAcceptorTest`, for the rule. Under three such floods on an overloaded machine, all 22 searches were answered, within 7 s; before, 5 of 19 were.

**Cost.** A millisecond for every 128 connections. A flood still delays a new connection by seconds.
