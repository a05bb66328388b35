package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.factors.Ballot.Entry;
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
  private Entry[] leaders = {};

  /** The sum of {@link #term} over the values: the score, but for the leaders' rivalry. */
  private long terms;

  private long score;

  public Slot(Noise noise) {
    this.noise = noise;
  }

  public Slot(Noise noise, Value value) {
    this(noise);
    leaders = new Entry[] {ballot.add(value, 1)};
  }

  public boolean isEmpty() {
    return ballot.total() == 0;
  }

  /** How many mentions give a value. */
  public long mentions() {
    return ballot.total();
  }

  /** The commonest value. */
  public Value leader() {
    return leaders[0].value;
  }

  /** How many mentions give a value that is no mere slip or part of a commoner one. */
  public long dissent() {
    long dissent = 0;
    for (int i = 0; i < ballot.distinct(); i++) {
      Entry entry = ballot.get(i);
      if (entry.link != null && entry.link.relation().compareTo(Relation.VARIANT) >= 0) {
        dissent += entry.count;
      }
    }
    return dissent;
  }

  public long score() {
    return score;
  }

  /** The score if the other's values were added (sign 1) or taken away (sign -1). */
  public long scoreWith(Slot other, int sign) {
    return change(other, sign, false);
  }

  /** Adds the other's values (sign 1) or takes them away (sign -1). */
  public void add(Slot other, int sign) {
    change(other, sign, true);
  }

  /** Makes the change and scores it, then keeps it or takes it back. */
  private long change(Slot other, int sign, boolean keep) {
    Entry[] touched = new Entry[other.ballot.distinct()];
    for (int i = 0; i < touched.length; i++) {
      touched[i] = ballot.add(other.ballot.get(i).value, sign * other.ballot.get(i).count);
    }
    Entry[] ranked = ballot.leaders();
    long newTerms = 0;
    long rivalry = 0;
    if (Arrays.equals(ranked, leaders)) {
      newTerms = terms;
      for (int i = 0; i < touched.length; i++) {
        Entry entry = touched[i];
        long before = entry.count - sign * other.ballot.get(i).count;
        if (before == 0) {
          entry.link = link(entry, ranked);
        }
        newTerms += term(entry, entry.link, entry.count) - term(entry, entry.link, before);
      }
      rivalry = rivalry();
    } else {
      for (int i = 0; i < ballot.distinct(); i++) {
        Entry entry = ballot.get(i);
        Link link = entry.count == 0 ? null : link(entry, ranked);
        newTerms += term(entry, link, entry.count);
        for (Entry leader : ranked) {
          rivalry += leader == entry ? rivalry(entry, link) : 0;
        }
        entry.link = keep ? link : entry.link;
      }
    }
    if (keep) {
      leaders = ranked;
      terms = newTerms;
      score = newTerms - rivalry;
    }
    for (int i = 0; i < touched.length; i++) {
      if (!keep) {
        ballot.add(touched[i], -sign * other.ballot.get(i).count);
      }
      ballot.dropIfEmpty(touched[i]);
    }
    return newTerms - rivalry;
  }

  /** The best link to a leader that outranks the entry; null for the first leader. */
  private Link link(Entry entry, Entry[] ranked) {
    if (ranked.length > 0 && ranked[0] == entry) {
      return null;
    }
    Link best = null;
    for (int i = 0; i < ranked.length && ranked[i] != entry; i++) {
      Link link = noise.compare(entry.value, ranked[i].value);
      if ((best == null || noise.score(link) > noise.score(best))
          && !(link.relation() == Relation.REFINEMENT && isTaken(ranked[i], entry, ranked))) {
        best = link;
      }
    }
    return best == null ? Link.CONFLICT : best;
  }

  /** "J. Smith" may turn out to be John or Jane, but not both. */
  private boolean isTaken(Entry vague, Entry entry, Entry[] ranked) {
    for (int i = 0; i < ranked.length && ranked[i] != entry; i++) {
      if (ranked[i] != vague
          && noise.compare(entry.value, ranked[i].value).relation().isRivalry()
          && !noise.compare(ranked[i].value, vague.value).relation().isNoise()) {
        return true;
      }
    }
    return false;
  }

  private long term(Entry entry, Link link, long count) {
    if (count == 0) {
      return 0;
    }
    long repeats = (count - 1) * entry.value.weight * Value.UNIT + noise.proof(count);
    return link == null
        ? repeats
        : repeats + noise.score(link) - (count - 1) * noise.again()[link.relation().ordinal()];
  }

  private long rivalry() {
    long sum = 0;
    for (Entry leader : leaders) {
      sum += rivalry(leader, leader.link);
    }
    return sum;
  }

  private long rivalry(Entry leader, Link link) {
    return link == null ? 0 : noise.rivalry(link.relation(), leader.count, ballot.total());
  }

  /** Tells how each value but the commonest is explained. */
  public void forEachRelation(Consumer<Relation> action) {
    for (int i = 0; i < ballot.distinct(); i++) {
      if (ballot.get(i).link != null) {
        action.accept(ballot.get(i).link.relation());
      }
    }
  }

  /** Equal slots write equal bytes. Links are written too, so that reading compares nothing. */
  public void writeTo(ByteWriter out, boolean single) {
    if (single) {
      leader().writeTo(out);
      return;
    }
    out.varint(ballot.distinct());
    for (Entry entry : ballot.ranked()) {
      entry.value.writeTo(out);
      Link.write(entry.link, out.varint(entry.count));
    }
  }

  public static Slot read(ByteReader in, Noise noise, boolean single) {
    if (single) {
      return new Slot(noise, Value.read(in));
    }
    Slot slot = new Slot(noise);
    for (int left = in.count(); left > 0; left--) {
      Entry entry = slot.ballot.add(Value.read(in), in.varint());
      entry.link = Link.read(in);
      slot.terms += slot.term(entry, entry.link, entry.count);
    }
    slot.leaders = slot.ballot.leaders();
    slot.score = slot.terms - slot.rivalry();
    return slot;
  }
}
