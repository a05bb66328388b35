package coref.cluster.patches.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.cluster.bookkeeper.naming.Bookies;
import coref.cluster.config.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.net.BookieId;

/**
 * Chooses a ledger's bookies. A shard's segment goes to the nodes that serve the shard, which then
 * read their bookie's copy: see {@link BlobFiles}. The third copy goes to one of the first server's
 * few neighbours, so that a node has ledgers of few shards and writes to few bookies, however large
 * the cluster is. Every other choice is BookKeeper's, at random. That is only a preference: a node
 * without the blob fetches it, at the cost of time and disk.
 */
public final class ShardAwareEnsemblePolicy extends RackawareEnsemblePlacementPolicy {
  private static final String SHARD = "shard";
  private static final int NEIGHBOURS = 3;
  private static final Comparator<BookieId> BY_ID = Comparator.comparing(BookieId::getId);

  private volatile IntFunction<List<NodeAddress>> servers = shard -> List.of();
  private volatile List<BookieId> writable = List.of();

  /** The metadata of a ledger that holds a segment of this shard. */
  public static Map<String, byte[]> forShard(int shard) {
    return Map.of(SHARD, Integer.toString(shard).getBytes(UTF_8));
  }

  public void setPreferredNodes(IntFunction<List<NodeAddress>> serversOfShard) {
    servers = serversOfShard;
  }

  @Override
  public Set<BookieId> onClusterChanged(Set<BookieId> nowWritable, Set<BookieId> readOnly) {
    writable = nowWritable.stream().sorted(BY_ID).toList();
    return super.onClusterChanged(nowWritable, readOnly);
  }

  @Override
  public PlacementResult<List<BookieId>> newEnsemble(
      int size, int writes, int acks, Map<String, byte[]> metadata, Set<BookieId> excluded)
      throws BKNotEnoughBookiesException {
    var random = super.newEnsemble(size, writes, acks, metadata, excluded);
    return PlacementResult.of(
        Stream.concat(preferred(metadata, excluded), random.getResult().stream())
            .distinct()
            .limit(size)
            .toList(),
        random.getAdheringToPolicy());
  }

  @Override
  public PlacementResult<BookieId> replaceBookie(
      int size,
      int writes,
      int acks,
      Map<String, byte[]> metadata,
      List<BookieId> ensemble,
      BookieId leaving,
      Set<BookieId> excluded)
      throws BKNotEnoughBookiesException {
    var random = super.replaceBookie(size, writes, acks, metadata, ensemble, leaving, excluded);
    return PlacementResult.of(
        preferred(metadata, excluded)
            .filter(bookie -> !ensemble.contains(bookie))
            .findFirst()
            .orElse(random.getResult()),
        random.getAdheringToPolicy());
  }

  private Stream<BookieId> preferred(Map<String, byte[]> metadata, Set<BookieId> excluded) {
    byte[] shard = metadata == null ? null : metadata.get(SHARD);
    if (shard == null) {
      return Stream.of();
    }
    List<BookieId> serving =
        servers.apply(Integer.parseInt(new String(shard, UTF_8))).stream()
            .map(Bookies::id)
            .toList();
    return Stream.concat(serving.stream().filter(writable::contains), neighbours(serving).stream())
        .filter(bookie -> !excluded.contains(bookie));
  }

  /** The next few bookies after the first server, in a ring by their ids. Shuffled. */
  private List<BookieId> neighbours(List<BookieId> serving) {
    if (serving.isEmpty()) {
      return List.of();
    }
    List<BookieId> ring = new ArrayList<>(writable);
    ring.removeAll(serving);
    Collections.rotate(ring, 1 + Collections.binarySearch(ring, serving.get(0), BY_ID));
    List<BookieId> next = ring.subList(0, Math.min(NEIGHBOURS, ring.size()));
    Collections.shuffle(next);
    return next;
  }
}
