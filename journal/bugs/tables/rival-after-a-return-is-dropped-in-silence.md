# A rival that followed a mention's return was dropped in silence

**Found by** the check of a record against the promises.

**It showed** when a withdrawn id was sent with a ticket, and then another body without one, in one epoch: 10 of 10 rivals were neither served nor conflicts.

**Cause.** The rival has the number 0, so it was taken first, became the withheld body, and was replaced.

**Fix.** For an id that is out, sends without a number are taken last, unless the epoch also withdraws it. So the rival meets the table's row "served, send". With a withdrawal in the same epoch, nothing tells whether it came before that, and it is still superseded. **That is open.**

**Test.** The case of this name. `rival-after-a-quick-return-is-dropped-in-silence` is expected to fail.
