package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/** Nats by token, for the tokens that are common enough to be listed. */
public final class Rarities {
  private final Long2IntMap units = new Long2IntOpenHashMap();

  public Rarities() {
    units.defaultReturnValue(-1);
  }

  public void put(long token, double nats) {
    units.put(token, Math.max(0, Value.units(nats)));
  }

  public double get(long token, double unlisted) {
    int listed = units.get(token);
    return listed < 0 ? unlisted : (double) listed / Value.PER_NAT;
  }

  void writeTo(ByteWriter out) {
    long[] tokens = units.keySet().toLongArray();
    Arrays.sort(tokens);
    out.longs(tokens);
    for (long token : tokens) {
      out.varint(units.get(token));
    }
  }

  static Rarities read(ByteReader in) {
    Rarities rarities = new Rarities();
    for (long token : in.longs()) {
      rarities.units.put(token, in.count());
    }
    return rarities;
  }
}
