package coref.query.index;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.Comparator;

/** An entity on the list of one of its names, and how many of its mentions have that name. */
public record NamePosting(long entity, long mentions) {
  public static final Comparator<NamePosting> MOST_MENTIONS_FIRST =
      Comparator.comparingLong((NamePosting posting) -> -posting.mentions)
          .thenComparingLong(NamePosting::entity);

  public void writeTo(ByteWriter out) {
    out.key(entity).varint(mentions);
  }

  public static NamePosting readFrom(ByteReader in) {
    return new NamePosting(in.key(), in.varint());
  }
}
