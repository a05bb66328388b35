package coref.server.gateway.endpoints;

import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.Orders;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Tells whether a salvage could bring back an erased mention or a revoked decision. */
final class LostOrdersCheck {
  /** A trail that takes longer to read counts as having a gap. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private LostOrdersCheck() {}

  /** An order is kept in the record, in the trail and, if it is recent, in the manifest. */
  static boolean mayUndoOrders(DataLoss dataLoss, Manifest newest, AccessStore trail)
      throws IOException {
    return dataLoss.count(DataLoss.Kind.RECORD) > 0
        && newest.provenance().orders().mayLackOlderOnes()
        && (dataLoss.count(DataLoss.Kind.AUDIT) > 0 || mayHaveGap(trail));
  }

  private static boolean mayHaveGap(AccessStore trail) throws IOException {
    long deadline = System.nanoTime() + READ_TIMEOUT.toNanos();
    for (List<AuditRecord> some = trail.readAudit(0);
        !some.isEmpty();
        some = trail.readAudit(some.get(some.size() - 1).number() + 1)) {
      if (some.stream().anyMatch(Orders::isGap) || System.nanoTime() - deadline > 0) {
        return true;
      }
    }
    return false;
  }
}
