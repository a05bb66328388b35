package coref.replication.replicas.coordinator;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.replication.replicas.ReplicaOrders;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The distributors' terms, oldest first, each with the epoch that it found. By it a distributor
 * shows a node that it continues what the node's disk has seen.
 */
public record TermHistory(List<TermStart> terms) {
  public static final TermHistory NONE = new TermHistory(List.of());

  /** A disk that has been away for more terms than this deletes nothing until an operator acts. */
  private static final int MAX_TERMS = 20_000;

  /** The newest epoch when a term began. No earlier distributor can publish after that. */
  public record TermStart(long term, long epoch) {}

  /** With the term at its end. It may be there already, by a write whose outcome was unknown. */
  public TermHistory followedBy(long term, long epoch) {
    Stream<TermStart> kept =
        terms.stream()
            .skip(Math.max(0, terms.size() - MAX_TERMS + 1))
            .filter(it -> it.term != term);
    return new TermHistory(Stream.concat(kept, Stream.of(new TermStart(term, epoch))).toList());
  }

  ReplicaOrders.TermEnd endOf(long term) {
    for (int next = terms.size() - 1; next > 0; next--) {
      if (terms.get(next - 1).term == term) {
        return new ReplicaOrders.TermEnd(term, terms.get(next).epoch);
      }
    }
    return new ReplicaOrders.TermEnd(term, -1);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    terms.forEach(it -> out.fixed64(it.term).varint(it.epoch));
    return out.toBytes();
  }

  public static TermHistory fromBytes(byte[] bytes) {
    List<TermStart> terms = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      terms.add(new TermStart(in.fixed64(), in.varint()));
    }
    return new TermHistory(terms);
  }
}
