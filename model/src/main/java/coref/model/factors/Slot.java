package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The values that an entity's mentions give for one {@link Trait}, and their factor.
 *
 * <p>A mention that repeats a value earns the value's weight. The commonest value is taken for the
 * true one; each other value earns what it has in common with a commoner one, and pays the {@link
 * Noise} of their difference. Comparing all pairs would be quadratic, so values are compared only
 * with the <i>leaders</i>: the few commonest. A change that leaves the leaders as they are costs
 * only the values that it touches.
 */
public final class Slot {
  private final Noise noise;
  private final Ballot ballot = new Ballot();
  private Ballot.Entry[] leaders = {};

  /** Sums over the values, from which the score follows. */
  private long plain;

  private long crowding;

  public Slot(Noise noise) {
    this.noise = noise;
  }

  public Slot(Noise noise, Value value) {
    this(noise);
    ballot.add(value, 1);
    leaders = ballot.leaders();
  }

  public boolean isEmpty() {
    return ballot.total() == 0;
  }

  /** The commonest value. */
  public Value leader() {
    return leaders[0].value;
  }

  public long score() {
    return score(plain, crowding);
  }

  private long score(long plainSum, long crowdingSum) {
    return isEmpty() ? 0 : plainSum - crowdingSum / ballot.total();
  }

  /** The score if the other's values were added (sign 1) or taken away (sign -1). */
  public long scoreWith(Slot other, int sign) {
    return change(other, sign, false);
  }

  /** Adds the other's values (sign 1) or takes them away (sign -1). */
  public void add(Slot other, int sign) {
    change(other, sign, true);
  }

  private long change(Slot other, int sign, boolean keep) {
    long newPlain = plain;
    long newCrowding = crowding;
    Ballot.Entry[] touched = new Ballot.Entry[other.ballot.distinct()];
    for (int i = 0; i < touched.length; i++) {
      Ballot.Entry given = other.ballot.get(i);
      touched[i] = ballot.add(given.value, sign * given.count);
    }
    Ballot.Entry[] newLeaders = ballot.leaders();
    if (Arrays.equals(newLeaders, leaders)) {
      for (int i = 0; i < touched.length; i++) {
        Ballot.Entry entry = touched[i];
        long before = entry.count - sign * other.ballot.get(i).count;
        if (before == 0) {
          entry.link = link(entry, newLeaders);
        }
        newPlain += plain(entry, entry.link, entry.count) - plain(entry, entry.link, before);
        newCrowding += crowding(entry.link, entry.count) - crowding(entry.link, before);
      }
    } else {
      newPlain = 0;
      newCrowding = 0;
      for (int i = 0; i < ballot.distinct(); i++) {
        Ballot.Entry entry = ballot.get(i);
        Link link = entry.count == 0 ? null : link(entry, newLeaders);
        newPlain += plain(entry, link, entry.count);
        newCrowding += crowding(link, entry.count);
        if (keep) {
          entry.link = link;
        }
      }
    }
    long score = score(newPlain, newCrowding);
    if (keep) {
      plain = newPlain;
      crowding = newCrowding;
      leaders = newLeaders;
    }
    for (int i = 0; i < touched.length; i++) {
      if (!keep) {
        ballot.add(touched[i], -sign * other.ballot.get(i).count);
      }
      ballot.dropIfEmpty(touched[i]);
    }
    return score;
  }

  /** The best link to a leader that outranks the entry; null for the first leader. */
  private Link link(Ballot.Entry entry, Ballot.Entry[] ranked) {
    if (ranked.length > 0 && ranked[0] == entry) {
      return null;
    }
    Link best = null;
    Link refinement = null;
    boolean contradicted = false;
    for (int i = 0; i < ranked.length && ranked[i] != entry; i++) {
      Link link = noise.compare(entry.value, ranked[i].value);
      contradicted |= link.relation() == Relation.CONFLICT;
      if (link.relation() == Relation.REFINEMENT) {
        refinement = better(refinement, link);
      } else {
        best = better(best, link);
      }
    }
    // "J. Smith" may turn out to be John or Jane, but not both.
    best = contradicted ? best : better(best, refinement);
    return best == null ? Link.CONFLICT : best;
  }

  private Link better(Link one, Link other) {
    return one == null || (other != null && noise.score(other) > noise.score(one)) ? other : one;
  }

  private long plain(Ballot.Entry entry, Link link, long count) {
    if (count == 0) {
      return 0;
    }
    long repeats = (count - 1) * entry.value.weight * Value.UNIT;
    return link == null
        ? repeats
        : repeats + noise.score(link) - (count - 1) * noise.again()[link.relation().ordinal()];
  }

  private long crowding(Link link, long count) {
    return link == null ? 0 : count * (count - 1) * noise.share()[link.relation().ordinal()];
  }

  /** How many mentions give a value. */
  public long mentions() {
    return ballot.total();
  }

  /** Tells how each value but the commonest is explained. */
  public void forEachRelation(Consumer<Relation> action) {
    for (int i = 0; i < ballot.distinct(); i++) {
      if (ballot.get(i).link != null) {
        action.accept(ballot.get(i).link.relation());
      }
    }
  }

  /** Equal slots write equal bytes. A single mention's needs no counts. */
  public void writeTo(ByteWriter out, boolean single) {
    if (single) {
      leader().writeTo(out);
      return;
    }
    out.varint(ballot.distinct());
    for (Ballot.Entry entry : ballot.ranked()) {
      entry.value.writeTo(out);
      out.varint(entry.count);
      // Links are stored so that reading compares nothing.
      out.varint(
          entry.link == null
              ? 0
              : 1 + entry.link.relation().ordinal() + 8L * entry.link.evidence());
    }
  }

  public static Slot read(ByteReader in, Noise noise, boolean single) {
    if (single) {
      return new Slot(noise, Value.read(in));
    }
    Slot slot = new Slot(noise);
    for (int left = in.count(); left > 0; left--) {
      Ballot.Entry entry = slot.ballot.add(Value.read(in), in.varint());
      int code = in.count();
      entry.link = code == 0 ? null : new Link(Relation.ALL.get(code % 8 - 1), code / 8);
      slot.plain += slot.plain(entry, entry.link, entry.count);
      slot.crowding += slot.crowding(entry.link, entry.count);
    }
    slot.leaders = slot.ballot.leaders();
    return slot;
  }
}
