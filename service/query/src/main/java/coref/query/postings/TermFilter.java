package coref.query.postings;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** What an entity has to have in order to match a search: a condition for each value. */
public record TermFilter(List<Condition> conditions) {
  public static final TermFilter NONE = new TermFilter(List.of());

  /**
   * It is met by any one of its terms.
   *
   * @param overlapping whether one value may have several of them
   */
  public record Condition(long[] terms, boolean overlapping) {
    public boolean isMet(LongPredicate has) {
      return LongStream.of(terms).anyMatch(has);
    }

    /** How many values meet it. If the terms overlap, there may be more. */
    public long count(LongUnaryOperator countOfTerm) {
      return LongStream.of(terms).map(countOfTerm).reduce(0, overlapping ? Math::max : Long::sum);
    }
  }

  public boolean isEmpty() {
    return conditions.isEmpty();
  }

  public boolean isMet(LongPredicate has) {
    return conditions.stream().allMatch(condition -> condition.isMet(has));
  }

  public ByteWriter writeTo(ByteWriter out) {
    out.varint(conditions.size());
    conditions.forEach(it -> out.longs(it.terms).varint(it.overlapping ? 1 : 0));
    return out;
  }

  public static TermFilter readFrom(ByteReader in) {
    List<Condition> conditions = new ArrayList<>();
    for (int left = in.items(); left > 0; left--) {
      conditions.add(new Condition(in.longs(), in.count() == 1));
    }
    return new TermFilter(conditions);
  }
}
