package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Comparator;

/** An entity on the list of one of its names, and how many of its mentions have that name. */
record Namesake(long entity, long mentions) {
  static final Comparator<Namesake> MOST_MENTIONS_FIRST =
      Comparator.comparingLong((Namesake namesake) -> -namesake.mentions)
          .thenComparingLong(Namesake::entity);

  void writeTo(ByteWriter out) {
    out.key(entity).varint(mentions);
  }

  static Namesake readFrom(ByteReader in) {
    return new Namesake(in.key(), in.varint());
  }
}
