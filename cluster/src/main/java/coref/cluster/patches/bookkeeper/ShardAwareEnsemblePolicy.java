package coref.cluster.patches.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Sets;
import coref.cluster.bookkeeper.naming.BookieZones;
import coref.cluster.bookkeeper.naming.Bookies;
import coref.cluster.config.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.net.BookieId;

/**
 * Chooses a ledger's bookies, one after another. Each comes from a zone that has the fewest of the
 * ledger's copies so far.
 *
 * <p>Within those zones, a shard's segment goes to the nodes that serve the shard, which then read
 * their bookie's copy: see {@link BlobFiles}. The third copy goes to one of the first server's few
 * neighbours, so that a node has ledgers of few shards and writes to few bookies, however large the
 * cluster is. That is only a preference: a node without the blob fetches it, at the cost of time
 * and disk. Every other choice is at random.
 *
 * <p>BookKeeper's own policies for racks and zones cannot be given two of the three bookies.
 */
public final class ShardAwareEnsemblePolicy extends RackawareEnsemblePlacementPolicy {
  private static final String SHARD = "shard";
  private static final int NEIGHBOURS = 3;
  private static final Comparator<BookieId> BY_ID = Comparator.comparing(BookieId::getId);

  private volatile IntFunction<List<NodeAddress>> servers = shard -> List.of();
  private volatile List<BookieId> writable = List.of();

  /** Null on a node that names no zone. */
  private volatile Supplier<BookieZones> zones;

  /** The metadata of a ledger that holds a segment of this shard. */
  public static Map<String, byte[]> forShard(int shard) {
    return Map.of(SHARD, Integer.toString(shard).getBytes(UTF_8));
  }

  public void setPreferredNodes(IntFunction<List<NodeAddress>> serversOfShard) {
    servers = serversOfShard;
  }

  public void setZones(Supplier<BookieZones> ofMembers) {
    zones = ofMembers;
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
    List<BookieId> ensemble = new ArrayList<>();
    while (ensemble.size() < size) {
      ensemble.add(next(ensemble, metadata, excluded));
    }
    return PlacementResult.of(ensemble, PlacementPolicyAdherence.MEETS_STRICT);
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
    List<BookieId> staying = ensemble.stream().filter(it -> !it.equals(leaving)).toList();
    return PlacementResult.of(
        next(staying, metadata, Sets.union(excluded, Set.of(leaving))),
        PlacementPolicyAdherence.MEETS_STRICT);
  }

  /** The bookies of the servers of the ledger's shard, if it has one. */
  public List<BookieId> serversOf(Map<String, byte[]> metadata) {
    byte[] shard = metadata == null ? null : metadata.get(SHARD);
    return shard == null
        ? List.of()
        : servers.apply(Integer.parseInt(new String(shard, UTF_8))).stream()
            .map(Bookies::id)
            .toList();
  }

  private BookieId next(List<BookieId> chosen, Map<String, byte[]> metadata, Set<BookieId> excluded)
      throws BKNotEnoughBookiesException {
    BookieZones known = zones == null ? new BookieZones(Map.of()) : zones.get();
    List<BookieId> bookies = writable;
    TreeMap<Long, List<BookieId>> byCopiesInZone =
        bookies.stream()
            .filter(bookie -> !chosen.contains(bookie) && !excluded.contains(bookie))
            .collect(groupingBy(bookie -> known.sharing(bookie, chosen), TreeMap::new, toList()));
    // Before it has heard of the members, a node could put all copies in one zone.
    if (byCopiesInZone.isEmpty() || (zones != null && known.byBookie().isEmpty())) {
      throw new BKNotEnoughBookiesException();
    }
    List<BookieId> candidates = byCopiesInZone.firstEntry().getValue();
    List<BookieId> serving = serversOf(metadata);
    for (BookieId server : serving) {
      if (candidates.contains(server)) {
        return server;
      }
    }
    if (!serving.isEmpty()) {
      candidates = neighbours(serving.get(0), Set.copyOf(candidates), bookies, known);
    }
    return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  /**
   * The next few candidates after the server, in a ring of the bookies by their ids. The zones take
   * turns in that ring, or else a whole zone could have the same few neighbours in the next.
   */
  private static List<BookieId> neighbours(
      BookieId server, Set<BookieId> candidates, List<BookieId> bookies, BookieZones known) {
    Set<BookieId> all = new TreeSet<>(BY_ID);
    all.addAll(bookies);
    all.add(server);
    Map<String, Integer> counts = new HashMap<>();
    Map<BookieId, Integer> rankInZone = new HashMap<>();
    all.forEach(it -> rankInZone.put(it, counts.merge(known.byBookie().get(it), 1, Integer::sum)));
    List<BookieId> ring = new ArrayList<>(all);
    ring.sort(Comparator.comparing(rankInZone::get));
    Collections.rotate(ring, -ring.indexOf(server));
    return ring.stream().filter(candidates::contains).limit(NEIGHBOURS).toList();
  }
}
