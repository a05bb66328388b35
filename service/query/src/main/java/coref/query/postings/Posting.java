package coref.query.postings;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One entry of a {@link PostingList}.
 *
 * @param member an entity's id or, on the list of a filing, a mention's handle
 * @param mentions how many of its mentions have the list's name or value
 */
public record Posting(long member, long mentions) {
  /** The order in which a list is read. */
  public static final Comparator<Posting> MOST_MENTIONS_FIRST =
      Comparator.comparing(Posting::place);

  public ListPlace place() {
    return new ListPlace(mentions, ListPlace.hashOf(member));
  }

  public void writeTo(ByteWriter out) {
    out.key(member).varint(mentions);
  }

  public static Posting readFrom(ByteReader in) {
    return new Posting(in.key(), in.varint());
  }

  /** As a change of a count, which may be negative. */
  public void writeChange(ByteWriter out) {
    out.key(member).signed(mentions);
  }

  public static Posting readChange(ByteReader in) {
    return new Posting(in.key(), in.signed());
  }

  public static void writeAll(List<Posting> postings, ByteWriter out) {
    out.varint(postings.size());
    postings.forEach(posting -> posting.writeTo(out));
  }

  public static List<Posting> readAll(ByteReader in) {
    List<Posting> postings = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      postings.add(readFrom(in));
    }
    return postings;
  }
}
