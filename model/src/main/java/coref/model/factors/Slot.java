package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.factors.Ballot.Entry;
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
  private Leaders leaders = Leaders.NONE;

  /** The sum of the values' terms: the score, but for the leaders' rivalry. */
  private long terms;

  private long score;
  private long dissent;

  public Slot(Noise noise) {
    this.noise = noise;
  }

  public Slot(Noise noise, Value value) {
    this(noise);
    leaders = Leaders.of(ballot.add(value, 1));
  }

  public boolean isEmpty() {
    return ballot.total() == 0;
  }

  /** How many mentions give a value. */
  public long mentions() {
    return ballot.total();
  }

  /** The commonest value; null if none is common. */
  public Value leader() {
    return leaders.first();
  }

  public long score() {
    return score;
  }

  /** How many mentions give a value that rivals the commonest. */
  public long dissent() {
    return dissent;
  }

  /** The score if the other's values were added (sign 1) or taken away (sign -1). */
  public long scoreWith(Slot other, int sign) {
    if (ballot.distinct() == 1 && other.ballot.distinct() == 1 && leader().equals(other.leader())) {
      return noise.term(leader(), null, mentions() + sign * other.mentions());
    }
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
    Leaders after = leaders.after(ballot.leaders(), noise);
    // Under other leaders, any value may be explained differently, so all are summed anew.
    boolean anew = after != leaders;
    long newTerms = anew ? 0 : terms;
    long newDissent = anew ? 0 : dissent;
    for (int i = 0; i < (anew ? ballot.distinct() : touched.length); i++) {
      Entry entry = anew ? ballot.get(i) : touched[i];
      long before = anew ? 0 : entry.count - sign * other.ballot.get(i).count;
      Link link = before > 0 || entry.count == 0 ? entry.link : after.explain(entry, noise);
      newTerms +=
          noise.term(entry.value, link, entry.count) - noise.term(entry.value, link, before);
      newDissent += Link.dissents(link) ? entry.count - before : 0;
      entry.link = keep ? link : entry.link;
    }
    long newScore = newTerms - after.rivalry(ballot.total(), noise);
    if (keep) {
      leaders = after;
      terms = newTerms;
      dissent = newDissent;
      score = newScore;
    }
    for (int i = 0; i < touched.length; i++) {
      if (!keep) {
        ballot.add(touched[i], -sign * other.ballot.get(i).count);
      }
      ballot.dropIfEmpty(touched[i]);
    }
    return newScore;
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
      slot.terms += noise.term(entry.value, entry.link, entry.count);
      slot.dissent += Link.dissents(entry.link) ? entry.count : 0;
    }
    slot.leaders = Leaders.of(slot.ballot.leaders());
    slot.score = slot.terms - slot.leaders.rivalry(slot.mentions(), noise);
    return slot;
  }
}
