package coref.dataflow;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that a stage reports to the distributor: sums by name, and a few small payloads. */
public final class Counters implements Serializable {
  private static final long serialVersionUID = 1L;

  private final TreeMap<String, Long> sums = new TreeMap<>();
  private final ArrayList<byte[]> payloads = new ArrayList<>();

  public void add(String name, long amount) {
    sums.merge(name, amount, Long::sum);
  }

  /** Adds another shard's counters. Shards are added in their order, and each exactly once. */
  public void add(Counters other) {
    other.sums.forEach(this::add);
    payloads.addAll(other.payloads);
  }

  /** Adds a payload, whose size must not grow with the corpus or the day. */
  public void addPayload(byte[] note) {
    payloads.add(note);
  }

  public long get(String name) {
    return sums.getOrDefault(name, 0L);
  }

  public Map<String, Long> sums() {
    return Collections.unmodifiableMap(sums);
  }

  public List<byte[]> payloads() {
    return Collections.unmodifiableList(payloads);
  }
}
