# A rival that followed a mention's return was dropped in silence

**Found by** the check of a record against the promises.

**It showed** when a withdrawn id was sent with a ticket, and then another body without one, in one epoch: 10 of 10 rivals were neither served nor conflicts.

**Cause.** The rival has the number 0, so it was taken first, became the withheld body, and was replaced.

**Fix.** For an id that is out, sends without a number are taken last, unless the epoch also withdraws it. So the rival meets the table's row "served, send". With a withdrawal in the same epoch, it is taken after the return if it notes that one's ticket as drawn before it (`Mention.afterTicket`).

**Open:** on a cluster a body of revision 0 notes no such ticket, so there it is still superseded. The cause is that of `late-withdrawal-takes-a-clusters-first-body`. Listing every such body as a conflict was weighed, but sending, withdrawing and correcting a mention within one epoch would then leave a false one. A salvage that replays such an epoch from the log still takes the rival first.

**Test.** The case of this name, `rival-after-a-quick-return-is-dropped-in-silence`, and `AllHistoriesTest`, in which one epoch has to serve and list what three do.
