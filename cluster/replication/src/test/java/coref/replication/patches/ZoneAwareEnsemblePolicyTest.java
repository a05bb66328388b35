package coref.replication.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.feature.SettableFeatureProvider;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ZoneAwareEnsemblePolicyTest {

  private final List<NodeAddress> nodes =
      IntStream.range(0, 8).mapToObj(i -> new NodeAddress("127.0.0.1", 1000 + 100 * i)).toList();
  private final List<BookieId> bookies = nodes.stream().map(Bookies::id).toList();
  private final ZoneAwareEnsemblePolicy ensembles = new ZoneAwareEnsemblePolicy();

  @BeforeEach
  void start() {
    ensembles.initialize(
        LedgerClient.settings(),
        Optional.empty(),
        null,
        SettableFeatureProvider.DISABLE_ALL,
        NullStatsLogger.INSTANCE,
        BookieSocketAddress.LEGACY_BOOKIEID_RESOLVER);
    ensembles.onClusterChanged(Set.copyOf(bookies), Set.of());
  }

  private List<BookieId> ensemble(Set<BookieId> excluded) throws BKException {
    return ensembles.newEnsemble(3, 3, 3, Map.of(), new HashSet<>(excluded)).getResult();
  }

  @Test
  void aBookieThatIsDownOrSlowIsPassedOver() throws BKException {
    ensembles.onClusterChanged(Set.copyOf(bookies.subList(0, 5)), Set.of());
    assertThat(ensemble(Set.of(bookies.get(4)))).hasSize(3).isSubsetOf(bookies.subList(0, 4));
  }

  /** Nodes 0 to 2 are in one zone, 3 to 5 in the next, and 6 and 7 in the last. */
  private BookieZones inZones() {
    BookieZones zones = BookieZones.of(Maps.toMap(nodes, node -> "zone" + nodes.indexOf(node) / 3));
    ensembles.setZones(() -> zones);
    return zones;
  }

  @Test
  void newAndRebuiltCopiesGoToDifferentZones() throws BKException {
    BookieZones zones = inZones();
    List<BookieId> old = List.of(bookies.get(0), bookies.get(4), bookies.get(7));
    for (int i = 0; i < 100; i++) {
      assertThat(zones.zonesOf(ensemble(Set.of()))).hasSize(3);
      assertThat(ensembles.replaceBookie(3, 3, 3, Map.of(), old, old.get(0), Set.of()).getResult())
          .isIn(bookies.subList(1, 3));
    }
  }

  @Test
  void withoutOneZoneTheCopiesGoToBothOthers() throws BKException {
    BookieZones zones = inZones();
    ensembles.onClusterChanged(Set.copyOf(bookies.subList(3, 8)), Set.of());
    for (int i = 0; i < 100; i++) {
      assertThat(zones.zonesOf(ensemble(Set.of()))).hasSize(2);
    }
  }

  @Test
  void aNodeInAZoneWritesNothingUntilItKnowsThoseOfTheOthers() {
    ensembles.setZones(() -> BookieZones.of(Map.of()));
    assertThatThrownBy(() -> ensemble(Set.of())).isInstanceOf(BKException.class);
  }
}
