package coref.server.gateway.backup;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.store.AccessStore.AuditRecord;
import coref.store.Orders;
import coref.store.export.ConfirmedOrders;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.RecentOrders;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gives an export its {@link ConfirmedOrders}. A page has those of one read of the audit trail. */
public record OrdersEndpoint(
    Deployment deployment, SnapshotSelector epochs, BoundedThreadPool blocking) {
  private static final int TIMEOUT_SECONDS = 15;

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    String cursor = Objects.requireNonNullElse(request.parameter("cursor"), "0");
    if (!cursor.matches("[0-9]{1,18}")) {
      throw new BadInputException("\"cursor\" is not the last page's `next`");
    }
    return epochs.readLatest(
        snapshot ->
            blocking
                .call(() -> page(Long.parseLong(cursor), snapshot))
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  private ApiResponse page(long from, Manifest snapshot) throws IOException {
    long end = deployment.access().auditEnd();
    List<AuditRecord> records = deployment.access().readAudit(from);
    // The snapshot's own orders, which outlast a loss of the trail, go on the first page only.
    Provenance provenance =
        from == 0 ? snapshot.provenance() : snapshot.provenance().with(RecentOrders.NONE);
    List<JsonNode> lines =
        ConfirmedOrders.linesOf(Orders.read(first -> first == 0 ? records : List.of(), provenance));
    if (from == 0) {
      deployment
          .storage()
          .pointer()
          .requests()
          .tuningFor(snapshot)
          .map(ConfirmedOrders::lineOf)
          .ifPresent(lines::add);
    }
    long next = records.isEmpty() ? end : records.get(records.size() - 1).number() + 1;
    return ApiResponse.object(
        json -> {
          json.writeObjectField("orders", lines);
          json.writeStringField("next", next < end ? Long.toString(next) : null);
          json.writeNumberField("end", end);
        });
  }
}
