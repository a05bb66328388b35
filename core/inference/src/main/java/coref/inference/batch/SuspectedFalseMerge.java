package coref.inference.batch;

import coref.dataflow.Report;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An entity that may be a false merge of several.
 *
 * <p>A large false merge is held together by a chain of weak links, so two of its mentions taken at
 * random often contradict each other. Those of a true entity rarely do, however large it is.
 *
 * @param contradictionRate the share of its sampled pairs of mentions that contradict each other
 * @param names a few of the names in it
 */
public record SuspectedFalseMerge(
    long entity, long size, double contradictionRate, List<String> names) {
  static final Report<SuspectedFalseMerge> REPORT =
      Report.of("suspected_false_merges", SuspectedFalseMerge::writeTo, SuspectedFalseMerge::read);

  /** By the estimated number of mentions that belong to someone else. */
  static final Comparator<SuspectedFalseMerge> WORST_FIRST =
      Comparator.comparingDouble(
              (SuspectedFalseMerge suspect) -> -suspect.size * suspect.contradictionRate)
          .thenComparingLong(SuspectedFalseMerge::entity);

  private void writeTo(ByteWriter out) {
    out.fixed64(entity).varint(size);
    out.fixed64(Double.doubleToLongBits(contradictionRate));
    names.forEach(out::string);
  }

  private static SuspectedFalseMerge read(ByteReader in) {
    long entity = in.fixed64();
    long size = in.varint();
    double discord = Double.longBitsToDouble(in.fixed64());
    List<String> names = new ArrayList<>();
    while (in.hasMore()) {
      names.add(in.string());
    }
    return new SuspectedFalseMerge(entity, size, discord, names);
  }
}
