package coref.server.gateway.endpoints;

import coref.query.SnapshotReader;
import coref.query.suggestions.SuggestionId;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.decisions.DecisionAdmission;
import coref.store.log.IngestLog;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Lets {@link DecisionAdmission} read the service as this gateway's endpoints do. */
public record AdmissionSnapshots(
    SnapshotSelector epochs,
    QueryEndpoints queries,
    BiFunction<Manifest, SuggestionId, CompletableFuture<Boolean>> suggestions,
    IngestLog log)
    implements DecisionAdmission.Snapshots {
  @Override
  public CompletableFuture<Manifest> latest() {
    return epochs.latest();
  }

  @Override
  public SnapshotReader reader(Manifest snapshot) {
    return queries.reader(snapshot);
  }

  @Override
  public CompletableFuture<Boolean> suggests(Manifest snapshot, SuggestionId suggestion) {
    return suggestions.apply(snapshot, suggestion);
  }

  @Override
  public boolean isLogPublished(Manifest snapshot) throws IOException {
    return log.cut(snapshot.cut()).mentionsSince(snapshot.cut()) == 0;
  }
}
