package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.features.Field;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * A trial: the Dirichlet-multinomial marginal likelihood of an entity's tokens, field by field,
 * with the corpus's frequencies as the base measure, over that of its mentions apart.
 *
 * <p>Properties: {@code urns} (all or text) turns it on, {@code temper} raises a field of k tokens
 * to the power k^-temper, {@code alpha} scales the fitted concentrations, {@code conflict} scales
 * the cost of rival names, and {@code crp} puts the Chinese restaurant process in the place of the
 * prior.
 */
public final class Urns {
  private static final String MODE = System.getProperty("urns", "");
  public static final boolean ON = !MODE.isEmpty();
  public static final boolean CRP = Boolean.getBoolean("crp");
  private static final double TEMPER = Double.parseDouble(System.getProperty("temper", "0"));
  private static final double ALPHA = Double.parseDouble(System.getProperty("alpha", "1"));
  public static final double CONFLICT = Double.parseDouble(System.getProperty("conflict", "1"));
  private static final int OFFSET = 128;

  /** By token, whose low six bits are its field: a count, and the sum of -log(alpha p). */
  private final Int2LongOpenHashMap tallies = new Int2LongOpenHashMap();

  private FieldWeights[] fields;
  private long apart;
  private long together;

  /** The values that keys are made of. */
  public Circumstances keyed;

  public static boolean takes(Field field) {
    return MODE.equals("all") || (ON && field.shape() == Field.Shape.TEXT);
  }

  public static Urns of(List<Field> all, Weights weights) {
    Urns urns = new Urns();
    urns.fields = weights.byNumber();
    urns.keyed = ON ? FieldValues.of(all, 0, weights, List.of(weights)) : null;
    for (Field field : all) {
      FieldWeights learned = weights.field(field.key());
      if (takes(field) && learned.number() > 0) {
        for (long token : field.tokens()) {
          double rarity = weights.rarities().get(token, learned.unlisted(token));
          double nats = rarity + StrictMath.log(learned.mass() / learned.alpha() / ALPHA);
          int id = ((int) (token >>> 40) + 1) << 6 | learned.number();
          if (urns.tallies.put(id, Bag.tally(1, Math.max(0, Value.units(nats) + OFFSET))) == 0) {
            urns.tallies.addTo(learned.number(), 1);
          }
        }
      }
    }
    urns.addUp();
    urns.apart = urns.together;
    return urns;
  }

  private void addUp() {
    tallies.forEach((token, tally) -> together += term(token, tally));
  }

  private long term(int token, long tally) {
    if (tally == 0 || (token >= 64 && Bag.count(tally) == 1)) {
      return 0;
    }
    FieldWeights field = fields[token & 63];
    double nats;
    if (token < 64) {
      nats = -rising(field.alpha() * ALPHA, tally);
    } else {
      double units = (double) Bag.sum(tally) / Bag.count(tally) - OFFSET;
      nats = rising(StrictMath.exp(-units / Value.PER_NAT), Bag.count(tally));
    }
    return Math.round(
        nats * Model.NAT * (TEMPER == 0 ? 1 : StrictMath.pow(field.length(), -TEMPER)));
  }

  /** The log of a (a + 1) ... (a + n - 1) / a^n. */
  public static double rising(double a, long n) {
    double product = 1;
    long steps = Math.min(n, 8);
    for (int i = 1; i < steps; i++) {
      product *= 1 + i / a;
    }
    return StrictMath.log(product)
        + (n == steps ? 0 : stirling(a + n) - stirling(a + 8) - (n - 8) * StrictMath.log(a));
  }

  private static double stirling(double x) {
    return (x - 0.5) * StrictMath.log(x) - x + 1 / (12 * x);
  }

  public long score() {
    return together - apart;
  }

  public long scoreWith(Urns other, int sign) {
    return fields == null
        ? other.score()
        : score() + change(other, sign, false) - sign * other.apart;
  }

  public void add(Urns other, int sign) {
    fields = other.fields == null ? fields : other.fields;
    keyed = other.keyed == null ? keyed : other.keyed;
    together += change(other, sign, true);
    apart += sign * other.apart;
  }

  private long change(Urns other, int sign, boolean keep) {
    long change = 0;
    for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(other.tallies)) {
      int token = entry.getIntKey();
      long before = tallies.get(token);
      long after = before + sign * entry.getLongValue();
      change += term(token, after) - term(token, before);
      if (keep && after == 0) {
        tallies.remove(token);
      } else if (keep) {
        tallies.put(token, after);
      }
    }
    return change;
  }

  public void writeTo(ByteWriter out, boolean single) {
    if (ON) {
      int[] tokens = tallies.keySet().toIntArray();
      Arrays.sort(tokens);
      out.signed(apart).varint(tokens.length);
      for (int token : tokens) {
        out.fixed32(token).varint(tallies.get(token));
      }
      if (single) {
        keyed.writeTo(out, null);
      }
    }
  }

  public static Urns read(ByteReader in, boolean single, Weights weights) {
    Urns urns = new Urns();
    if (ON) {
      urns.fields = weights.byNumber();
      urns.apart = in.signed();
      for (int left = in.count(); left > 0; left--) {
        urns.tallies.put(in.fixed32(), in.varint());
      }
      urns.addUp();
      urns.keyed = single ? Circumstances.read(in, 1, null) : null;
    }
    return urns;
  }
}
