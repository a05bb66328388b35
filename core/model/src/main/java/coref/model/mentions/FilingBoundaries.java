package coref.model.mentions;

import java.util.Objects;

/**
 * Follows mentions in the order in which they are sent, and tells where they may be divided without
 * parting a {@linkplain FilingJson filing on one line}. Only a whole line withdraws the parties
 * that it leaves out, so requests and entries of the log end between lines.
 */
public final class FilingBoundaries {
  /** The line's last unnumbered party so far. Null outside a line. */
  private Mention last;

  private int partiesToCome;

  /** Whether the mention has to stay with the one before. Call it once for each mention. */
  public boolean continuesLine(Mention mention) {
    PartyId party = PartyId.ofUnnumbered(mention).orElse(null);
    if (party == null) {
      last = mayHaveOwnIdInLine(mention) ? last : null;
      return last != null;
    }
    boolean continues = last != null && partiesToCome > 0 && follows(party, mention);
    partiesToCome = (continues ? partiesToCome : Math.abs(PartyId.markOf(mention))) - 1;
    last = mention;
    return continues;
  }

  /** A base sorts the parties of revision 0 by name, so the rest of such a line may never come. */
  private boolean mayHaveOwnIdInLine(Mention mention) {
    return last != null
        && (Objects.equals(mention.doc(), last.doc())
            || (partiesToCome > 0 && last.revision() != 0));
  }

  private boolean follows(PartyId party, Mention mention) {
    PartyId before = PartyId.parse(last.id()).orElseThrow();
    return party.filing().equals(before.filing())
        && party.number() > before.number()
        && PartyId.markOf(mention) == PartyId.markOf(last);
  }
}
