# A late withdrawal took a later correction

- **Found by:** the testers' check of a recorded load.
- **Showed:** a withdrawal with a ticket was held up. Revision 2 was sent without one, and the withdrawal then took it.
- **Cause:** the gateway gave the line the highest revision at its arrival, and a body without a number counted as older than every ticket.
- **Fix:** [a correction notes the last ticket before it](../../presence.md#what-a-ticket-stands-for), and the look-up leaves out what came later.
- **Test:** `late-withdrawal-takes-a-later-correction`, `LateWithdrawalTest`. A tester of the fix found the same for a command that was still running, which that test has too.
- **Cost:** on a cluster, one round of the voters for each request of corrections.
- **A first body of revision 0** now notes the last ticket too in `coref serve`, where that is free: `late-withdrawal-takes-a-first-body`.
- **Open** on a cluster, for [want of a way that costs a plain request nothing](../../replacing-a-source.md#marking-the-log): `late-withdrawal-takes-a-clusters-first-body`.
