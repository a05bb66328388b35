package coref.model;

import coref.model.factors.Bag;
import coref.model.factors.FieldTokens;
import coref.model.factors.Keys;
import coref.model.factors.Slot;
import coref.model.factors.Trait;
import coref.model.factors.TraitValues;
import coref.model.factors.Value;
import coref.model.factors.Weights;
import coref.model.features.Features;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The sufficient statistics of a set of mentions of one type. Its score depends on the set alone,
 * and a change costs what it moves. Not thread-safe, even to ask for a gain.
 */
public final class Summary {
  /** The gain of joining a person and a company: far below any other, and safe to add to. */
  private static final long NEVER = Long.MIN_VALUE / 1024;

  private static final int TRAITS = Trait.ALL.size();
  private static final double SPREAD = 0.5;
  private static final double ALL = 0.2;
  private static final double BIG = 3;
  private static final double ROOM = 100;
  private static final double FREE = 25;

  /** Null while there are no mentions. */
  private Weights weights;

  private long size;

  /** By trait; null where no mention ever gave one. */
  private final Slot[] slots = new Slot[TRAITS];

  private final Bag values;
  private final Bag present;

  Summary() {
    this(null, new FieldTokens(new Bag(), new Bag()));
  }

  private Summary(Weights weights, FieldTokens tokens) {
    this.weights = weights;
    values = tokens.values();
    present = tokens.present();
  }

  static Summary of(Features features, Weights weights) {
    Summary summary = new Summary(weights, FieldTokens.of(features.fields(), weights));
    summary.size = 1;
    for (Trait trait : Trait.ALL) {
      Value value = TraitValues.of(trait, features, weights);
      if (value != null) {
        summary.slots[trait.ordinal()] = new Slot(weights.noise().get(trait.ordinal()), value);
      }
    }
    return summary;
  }

  /** How many values of traits contradict the leading ones. A rise is a reason to try a split. */
  public long dissent() {
    long dissent = 0;
    for (Slot slot : slots) {
      dissent += slot == null ? 0 : slot.dissent();
    }
    return dissent;
  }

  /** How many mentions. */
  public long size() {
    return size;
  }

  /** The entity's term of the corpus's score, in 1/{@link Model#NAT}. One mention scores 0. */
  public long score() {
    if (size <= 1) {
      return 0;
    }
    long score = prior(size) + shared(values.sums(), present.sums());
    for (Slot slot : slots) {
      score += slot == null ? 0 : slot.score();
    }
    return score;
  }

  /** The score by named factor. The terms add up to {@link #score}. */
  public Map<String, Long> terms() {
    Map<String, Long> terms = new LinkedHashMap<>();
    terms.put("prior", prior(size));
    for (Trait trait : Trait.ALL) {
      Slot slot = slots[trait.ordinal()];
      terms.put(trait.label(), slot == null ? 0 : slot.score());
    }
    terms.put("attributes", shared(values.sums(), present.sums()));
    return terms;
  }

  private long prior(long mentions) {
    return mentions <= 1
        ? 0
        : -(mentions - 1) * weights.prior()
            + (long)
                (BIG
                    * Math.max(0, weights.strangers() - weights.prior())
                    * (mentions - 1)
                    / (mentions + 4));
  }

  private static long shared(Bag.Sums values, Bag.Sums present) {
    double v =
        Math.max(
            0, (values.common() + ALL * (values.distinct() - values.common())) / Model.NAT - FREE);
    return values.repeated()
        - present.repeated()
        - Math.round(Model.NAT * SPREAD * v * v / (v + ROOM));
  }

  /**
   * Adds a disjoint set of the same type, which stays unchanged. Costs the size of {@code other}.
   */
  public void add(Summary other) {
    if (size == 0) {
      weights = other.weights;
      Arrays.fill(slots, null);
    } else if (!sameType(other)) {
      throw new IllegalArgumentException("A person and a company cannot be one entity");
    }
    change(other, 1);
  }

  /** Takes a subset away, which stays unchanged. Costs the size of {@code part}. */
  public void remove(Summary part) {
    change(part, -1);
  }

  private void change(Summary other, int sign) {
    size += sign * other.size;
    values.add(other.values, sign);
    present.add(other.present, sign);
    for (int t = 0; t < TRAITS; t++) {
      if (other.has(t)) {
        if (slots[t] == null) {
          slots[t] = new Slot(weights.noise().get(t));
        }
        slots[t].add(other.slots[t], sign);
      }
    }
  }

  /** f(this + other) - f(this) - f(other). Changes neither; costs the smaller of the two. */
  public long gain(Summary other) {
    if (other.size > size) {
      return other.gain(this);
    }
    return sameType(other) ? scoreWith(other, 1) - score() - other.score() : NEVER;
  }

  /** f(this) - f(this - part) - f(part), for a subset. Changes neither; costs the part. */
  public long hold(Summary part) {
    return score() - scoreWith(part, -1) - part.score();
  }

  private long scoreWith(Summary other, int sign) {
    if (size + sign * other.size <= 1) {
      return 0;
    }
    long score =
        prior(size + sign * other.size)
            + shared(values.sumsWith(other.values, sign), present.sumsWith(other.present, sign));
    for (int t = 0; t < TRAITS; t++) {
      if (has(t)) {
        score += other.has(t) ? slots[t].scoreWith(other.slots[t], sign) : slots[t].score();
      } else if (other.has(t)) {
        score += other.slots[t].score();
      }
    }
    return score;
  }

  private boolean has(int trait) {
    return slots[trait] != null && !slots[trait].isEmpty();
  }

  private boolean sameType(Summary other) {
    return other.size == 0 || weights.person() == other.weights.person();
  }

  /**
   * Of a single mention: distinct hashes, one of which it probably shares with another mention of
   * its entity, and with few others. Mentions of different types share none.
   */
  public long[] keys() {
    return keySource().all();
  }

  /** Of a single mention: the hash of its name, alike for the usual ways to write one name. */
  public long nameKey() {
    return keySource().nameKey();
  }

  /** Of a single mention: a hash that divides the mentions of a very common name, by entity. */
  public long furtherKey() {
    return keySource().furtherKey();
  }

  private Keys keySource() {
    return new Keys(
        weights, leader(Trait.NAME), leader(Trait.BIRTH_DATE), leader(Trait.IDENTIFIER), values);
  }

  private Value leader(Trait trait) {
    return has(trait.ordinal()) ? slots[trait.ordinal()].leader() : null;
  }

  /** Equal sets write equal bytes. */
  public void writeTo(ByteWriter out) {
    out.varint(size);
    if (size == 0) {
      return;
    }
    int flags = weights.person() ? 1 : 0;
    for (int t = 0; t < TRAITS; t++) {
      flags |= has(t) ? 2 << t : 0;
    }
    out.varint(flags);
    values.writeTo(out, size == 1);
    present.writeTo(out, size == 1);
    for (int t = 0; t < TRAITS; t++) {
      if (has(t)) {
        slots[t].writeTo(out, size == 1);
      }
    }
  }

  static Summary read(ByteReader in, Weights persons, Weights companies) {
    long size = in.varint();
    if (size == 0) {
      return new Summary();
    }
    boolean single = size == 1;
    int flags = in.count();
    Weights weights = (flags & 1) == 1 ? persons : companies;
    Summary summary =
        new Summary(weights, new FieldTokens(Bag.read(in, single), Bag.read(in, single)));
    summary.size = size;
    for (int t = 0; t < TRAITS; t++) {
      if ((flags & 2 << t) != 0) {
        summary.slots[t] = Slot.read(in, weights.noise().get(t), single);
      }
    }
    return summary;
  }
}
