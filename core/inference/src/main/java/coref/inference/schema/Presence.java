package coref.inference.schema;

import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Whether an id is served, apart from which of its bodies is. Both parts only grow, so the order in
 * which commands arrive does not matter. The table of its transitions is in docs/architecture.md.
 *
 * @param sent the highest load or ticket of a command that has sent the id, whether or not its body
 *     has won. The best body's row holds it
 * @param covers what the id's withdrawals reach, ascending by number. Its {@link Withdrawal} holds
 *     them
 */
public record Presence(long sent, List<Cover> covers) {
  /**
   * A withdrawal takes an id out until it has a higher revision, or a command with a higher number
   * sends it.
   *
   * @param number its ticket, or {@link Mention#LAST_TICKET} if no command undoes it
   */
  public record Cover(long revision, long number) {
    public static Cover of(Mention withdrawal) {
      return new Cover(withdrawal.revision(), withdrawal.ticket());
    }

    public boolean isUndoneOnlyByRevision() {
      return number == Mention.LAST_TICKET;
    }

    /** The cover for an id that was unknown reaches nothing. It only outranks its retries. */
    boolean isEmpty() {
      return revision == Withdrawal.NO_REVISION && !isUndoneOnlyByRevision();
    }

    private boolean reaches(long otherRevision, long otherNumber) {
      return otherRevision <= revision && otherNumber <= number;
    }

    /** A retry is given the revision of its own moment, so of one ticket the lowest counts. */
    private boolean replaces(Cover other) {
      if (isUndoneOnlyByRevision() != other.isUndoneOnlyByRevision()) {
        return false;
      }
      return number == other.number && !isUndoneOnlyByRevision()
          ? revision <= other.revision
          : reaches(other.revision, other.number);
    }
  }

  public Presence {
    covers = List.copyOf(covers);
  }

  /** That of the command which has sent it, or for a stored body its id's {@link #sent}. */
  public static long numberOf(Mention body) {
    return Math.max(body.load(), body.ticket());
  }

  /**
   * Whether a withdrawal with this ticket is meant for the body's revision: that was there when the
   * ticket was drawn, or the ticket's own command has sent it. A first body of an earlier command
   * is meant too, whenever it came: a feed need not wait for one request before it begins the next.
   *
   * @param afterTicket as in {@link Mention}
   * @param number as {@link #numberOf} gives it
   */
  public static boolean isKnownTo(long ticket, long revision, long afterTicket, long number) {
    return afterTicket < ticket || number >= ticket || (revision == 0 && number > 0);
  }

  public Presence afterSend(long number) {
    return number > sent ? new Presence(number, covers) : this;
  }

  public Presence afterWithdrawal(Cover cover) {
    if (covers.stream().anyMatch(known -> known.replaces(cover))) {
      return this;
    }
    List<Cover> all = new ArrayList<>(covers);
    all.removeIf(cover::replaces);
    all.add(cover);
    all.sort(Comparator.comparingLong(Cover::number));
    return new Presence(sent, all);
  }

  /** Whether the id is withdrawn, if this is its highest revision. */
  public boolean isOut(long topRevision) {
    return covers.stream().anyMatch(cover -> cover.reaches(topRevision, sent));
  }

  /** Those that no later command has undone. */
  public List<Cover> coversInForce() {
    return covers.stream().filter(cover -> !cover.isEmpty() && sent <= cover.number).toList();
  }

  /** The id's best body, as its row is to hold it. */
  public Mention stamp(Mention best) {
    return best.withTicket(sent > best.load() ? sent : 0);
  }
}
