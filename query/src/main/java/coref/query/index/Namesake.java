package coref.query.index;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.Comparator;

/** An entity on the list of one of its names, and how many of its mentions have that name. */
public record Namesake(long entity, long mentions) {
  public static final Comparator<Namesake> MOST_MENTIONS_FIRST =
      Comparator.comparingLong((Namesake namesake) -> -namesake.mentions)
          .thenComparingLong(Namesake::entity);

  public void writeTo(ByteWriter out) {
    out.key(entity).varint(mentions);
  }

  public static Namesake readFrom(ByteReader in) {
    return new Namesake(in.key(), in.varint());
  }
}
