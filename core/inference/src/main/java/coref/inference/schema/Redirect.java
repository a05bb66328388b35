package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What an id opens. For a retired id this is its row of {@link InferenceTables#REDIRECTS}.
 *
 * <pre>
 * row = the successor, or else the id itself (8 bytes), candidate (key)*
 * </pre>
 *
 * @param successor {@link EntityIds#NONE} if the id leads nowhere, or is ambiguous
 * @param candidates of an ambiguous id, those with most of its mentions first
 */
public record Redirect(long successor, List<Long> candidates) {
  public static final Redirect NOWHERE = to(EntityIds.NONE);
  public static final int MAX_CANDIDATES = 100;

  public static Redirect to(long successor) {
    return new Redirect(successor, List.of());
  }

  public boolean isAmbiguous() {
    return !candidates.isEmpty();
  }

  /** The successor or the candidates. */
  public List<Long> entities() {
    return successor == EntityIds.NONE ? candidates : List.of(successor);
  }

  /** Whether it is the same but for the order of the candidates. */
  public boolean isLike(Redirect other) {
    return successor == other.successor
        && Set.copyOf(candidates).equals(Set.copyOf(other.candidates));
  }

  /** Null if the id is live or unknown. */
  public static Redirect of(RowReader home, long id) {
    byte[] row = home.get(InferenceTables.REDIRECTS, id);
    return row == null ? null : fromRow(id, row);
  }

  public static Redirect fromRow(long id, byte[] row) {
    ByteReader in = new ByteReader(row);
    long successor = in.fixed64();
    List<Long> candidates = new ArrayList<>(0);
    while (in.hasMore()) {
      candidates.add(in.key());
    }
    return new Redirect(successor == id ? EntityIds.NONE : successor, candidates);
  }

  public byte[] toRow(long id) {
    ByteWriter row = new ByteWriter().fixed64(successor == EntityIds.NONE ? id : successor);
    candidates.forEach(row::key);
    return row.toBytes();
  }

  public void store(Shard home, long id) {
    home.put(InferenceTables.REDIRECTS, id, toRow(id));
  }
}
