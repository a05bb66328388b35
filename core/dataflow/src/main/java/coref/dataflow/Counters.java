package coref.dataflow;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that a stage returns to the distributor: sums by name, and typed {@link Report}s. */
public final class Counters implements Serializable {
  private static final long serialVersionUID = 2L;

  private final TreeMap<String, Long> sums = new TreeMap<>();

  /** Each begins with the name of its kind. */
  private final ArrayList<byte[]> reports = new ArrayList<>();

  public void add(String name, long amount) {
    sums.merge(name, amount, Long::sum);
  }

  /** Adds another shard's counters. Shards are added in their order, and each exactly once. */
  public void add(Counters other) {
    other.sums.forEach(this::add);
    reports.addAll(other.reports);
  }

  public long get(String name) {
    return sums.getOrDefault(name, 0L);
  }

  public Map<String, Long> sums() {
    return Collections.unmodifiableMap(sums);
  }

  public <T> void report(Report<T> kind, T value) {
    ByteWriter out = new ByteWriter().string(kind.name);
    kind.encoder.accept(value, out);
    reports.add(out.toBytes());
  }

  /** Those of this kind, by shard and then in the order in which the task made them. */
  public <T> List<T> reports(Report<T> kind) {
    List<T> values = new ArrayList<>();
    for (byte[] report : reports) {
      ByteReader in = new ByteReader(report);
      if (in.string().equals(kind.name)) {
        values.add(kind.decoder.apply(in));
      }
    }
    return values;
  }

  /** The reports of all kinds, for a runtime that only passes them on. */
  public List<byte[]> encodedReports() {
    return Collections.unmodifiableList(reports);
  }

  /** Adds one of another's {@link #encodedReports}. */
  public void addEncodedReport(byte[] report) {
    reports.add(report);
  }
}
