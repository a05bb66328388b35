package coref.query.postings;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** What an entity has to have in order to match a search: a condition for each value. */
public record TermFilter(List<Condition> conditions) {
  public static final TermFilter NONE = new TermFilter(List.of());

  /**
   * It is met by any one of its terms.
   *
   * @param exceptions for each term, those of its values that do not count
   * @param overlapping whether one value may have several of them
   */
  public record Condition(long[] terms, long[][] exceptions, boolean overlapping) {
    /** Disregards the exceptions, which only counts can show. */
    public boolean isMet(LongPredicate has) {
      return LongStream.of(terms).anyMatch(has);
    }

    /** How many values meet it. If the terms overlap, there may be more. */
    public long count(LongUnaryOperator countOfTerm) {
      return IntStream.range(0, terms.length)
          .mapToLong(
              i ->
                  countOfTerm.applyAsLong(terms[i])
                      - LongStream.of(exceptions[i]).map(countOfTerm).sum())
          .reduce(0, overlapping ? Math::max : Long::sum);
    }
  }

  /** With one more condition, which any of these terms meets. */
  public TermFilter andAnyOf(long[] terms) {
    List<Condition> more = new ArrayList<>(conditions);
    more.add(new Condition(terms, new long[terms.length][0], /* overlapping= */ false));
    return new TermFilter(more);
  }

  public boolean isEmpty() {
    return conditions.isEmpty();
  }

  public boolean isMet(LongPredicate has) {
    return conditions.stream().allMatch(condition -> condition.isMet(has));
  }

  public ByteWriter writeTo(ByteWriter out) {
    out.varint(conditions.size());
    for (Condition condition : conditions) {
      out.longs(condition.terms);
      Arrays.stream(condition.exceptions).forEach(out::longs);
      out.varint(condition.overlapping ? 1 : 0);
    }
    return out;
  }

  public static TermFilter readFrom(ByteReader in) {
    List<Condition> conditions = new ArrayList<>();
    for (int left = in.items(); left > 0; left--) {
      long[] terms = in.longs();
      long[][] exceptions = new long[terms.length][];
      Arrays.setAll(exceptions, i -> in.longs());
      conditions.add(new Condition(terms, exceptions, in.count() == 1));
    }
    return new TermFilter(conditions);
  }
}
