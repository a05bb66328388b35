package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An entity on the list of one of its names.
 *
 * @param tier its size in coarse steps, from 1, so that a growing entity seldom has to move
 */
record Namesake(long entity, int tier) {
  static final int TIER_BITS = 5;
  static final int TOP_TIER = (1 << TIER_BITS) - 1;

  static final Comparator<Namesake> LARGEST_FIRST =
      Comparator.comparingInt((Namesake namesake) -> -namesake.tier)
          .thenComparingLong(Namesake::entity);

  /**
   * A step for each half more: 1, 2, 3, up to 5, to 8, to 12, to 18. A large entity keeps its tier
   * when it shrinks by a step, lest it move under all its names in every epoch.
   */
  static int tier(long size, int before) {
    if (size <= 3) {
      return (int) size;
    }
    int tier = 3;
    for (long reach = 3; reach < size && tier < TOP_TIER; reach += (reach + 1) / 2) {
      tier++;
    }
    return tier == before - 1 ? before : tier;
  }

  void writeTo(ByteWriter out) {
    out.key(entity).varint(tier);
  }

  static Namesake readFrom(ByteReader in) {
    return new Namesake(in.key(), in.count());
  }

  static void writeAll(List<Namesake> namesakes, ByteWriter out) {
    out.varint(namesakes.size());
    namesakes.forEach(namesake -> namesake.writeTo(out));
  }

  static List<Namesake> readAll(ByteReader in) {
    List<Namesake> namesakes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      namesakes.add(readFrom(in));
    }
    return namesakes;
  }
}
