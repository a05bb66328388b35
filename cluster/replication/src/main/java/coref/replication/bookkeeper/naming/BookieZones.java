package coref.replication.bookkeeper.naming;

import coref.config.NodeAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/** The zone of each member's bookie. Those that name none are together in the zone "". */
public record BookieZones(Map<BookieId, String> byBookie) {
  public static BookieZones of(Map<NodeAddress, String> byNode) {
    Map<BookieId, String> zones = new HashMap<>();
    byNode.forEach((node, zone) -> zones.put(Bookies.id(node), zone));
    return new BookieZones(zones);
  }

  /** The zones of those that are members. */
  public Set<String> zonesOf(Collection<BookieId> bookies) {
    return bookies.stream().map(byBookie::get).filter(Objects::nonNull).collect(Collectors.toSet());
  }

  /**
   * How many of the others are in the bookie's zone. One that is not yet a member may be in any.
   */
  public long sharing(BookieId bookie, Collection<BookieId> others) {
    String zone = byBookie.get(bookie);
    return others.stream().filter(it -> zone == null || zone.equals(byBookie.get(it))).count();
  }

  /** The ledger's ensembles that have two copies in one zone, and none in one of these zones. */
  public Stream<List<BookieId>> poorlySpread(LedgerMetadata ledger, Set<String> available) {
    return ledger.getAllEnsembles().values().stream()
        .<List<BookieId>>map(List::copyOf)
        .filter(ensemble -> ensemble.stream().anyMatch(it -> isDoubled(it, ensemble)))
        .filter(ensemble -> !zonesOf(ensemble).containsAll(available));
  }

  public boolean isDoubled(BookieId bookie, List<BookieId> ensemble) {
    return byBookie.containsKey(bookie) && sharing(bookie, ensemble) > 1;
  }
}
