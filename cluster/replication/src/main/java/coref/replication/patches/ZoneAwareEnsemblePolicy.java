package coref.replication.patches;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Sets;
import coref.replication.bookkeeper.naming.BookieZones;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.net.BookieId;

/**
 * Chooses a ledger's bookies, one after another. Each comes from a zone that has the fewest of the
 * ledger's copies so far. Within those zones the choice is at random.
 */
public final class ZoneAwareEnsemblePolicy extends RackawareEnsemblePlacementPolicy {
  private volatile List<BookieId> writable = List.of();

  /** Null on a node that names no zone. */
  private volatile Supplier<BookieZones> zones;

  public void setZones(Supplier<BookieZones> ofMembers) {
    zones = ofMembers;
  }

  /** How many bookies take new entries. It may lag. */
  public int writableCount() {
    return writable.size();
  }

  @Override
  public Set<BookieId> onClusterChanged(Set<BookieId> nowWritable, Set<BookieId> readOnly) {
    writable = List.copyOf(nowWritable);
    return super.onClusterChanged(nowWritable, readOnly);
  }

  @Override
  public PlacementResult<List<BookieId>> newEnsemble(
      int size, int writes, int acks, Map<String, byte[]> metadata, Set<BookieId> excluded)
      throws BKNotEnoughBookiesException {
    List<BookieId> ensemble = new ArrayList<>();
    while (ensemble.size() < size) {
      ensemble.add(next(ensemble, excluded));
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
        next(staying, Sets.union(excluded, Set.of(leaving))),
        PlacementPolicyAdherence.MEETS_STRICT);
  }

  private BookieId next(List<BookieId> chosen, Set<BookieId> excluded)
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
    return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }
}
