package coref.server.gateway.endpoints;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.Pool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.store.snapshot.Damage;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** What is lost, the operator's consent to go on without it, and what that cost. */
public final class SalvageEndpoints {
  private static final int TIMEOUT_SECONDS = 30;

  /** The ids are text, since not every reader of JSON keeps 64 bits. */
  record Ledger(String id, String kind, Integer shard, Long mentions, List<String> downNodes) {}

  record LastSalvage(long epoch, long unpublishedMentions, long mentions, long decisions) {}

  /**
   * The part of the status that is about lost data.
   *
   * @param advice null if no ledger is listed
   * @param lastSalvage null if there never was one
   */
  record Lost(List<Ledger> ledgers, boolean needsSalvage, String advice, LastSalvage lastSalvage) {}

  private final Deployment deployment;
  private final Epochs epochs;
  private final Pool blocking;

  public SalvageEndpoints(Deployment deployment, Epochs epochs, Pool blocking) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.blocking = blocking;
  }

  static Lost describe(EpochPointer pointer, Manifest newest) throws IOException {
    Damage damage = pointer.damage().ifCurrentAt(newest);
    Provenance.Salvage last = newest.provenance().salvage();
    return new Lost(
        damage.ledgers().stream()
            .map(
                it ->
                    new Ledger(
                        Long.toString(it.id()),
                        it.kind().label(),
                        it.shard(),
                        it.mentions(),
                        it.downNodes()))
            .toList(),
        !damage.irreplaceable().isEmpty(),
        damage.ledgers().isEmpty() ? null : damage.advice(),
        last == null
            ? null
            : new LastSalvage(
                last.epoch(), last.unpublishedMentions(), last.mentions(), last.decisions()));
  }

  public CompletableFuture<Reply> status(Request request) {
    return epochs.readLatest(
        snapshot ->
            call(
                () -> {
                  Lost lost = describe(deployment.storage().pointer(), snapshot);
                  return Reply.object(json -> json.writeObjectField("lost", lost));
                }));
  }

  public CompletableFuture<Reply> salvage(Request request) {
    boolean nodesAreGone = request.flag("nodes_are_gone");
    return epochs.readLatest(snapshot -> call(() -> consent(snapshot, nodesAreGone)));
  }

  private Reply consent(Manifest newest, boolean nodesAreGone) throws IOException {
    EpochPointer pointer = deployment.storage().pointer();
    Damage damage = pointer.damage().ifCurrentAt(newest);
    Damage.Consent consent = new Damage.Consent(damage.fingerprint(), nodesAreGone);
    if (damage.irreplaceable().isEmpty()) {
      return new Problem(409, "No ledger of the log or the record is known to be lost.").toReply();
    }
    if (!consent.covers(damage)) {
      return new Problem(409, damage.advice()).toReply();
    }
    pointer.consent(consent);
    deployment.wake();
    return Reply.object(json -> json.writeStringField("status", "requested")).withStatus(202);
  }

  public CompletableFuture<Reply> list(Request request) {
    return epochs.readLatest(snapshot -> call(() -> list(snapshot.provenance().salvage())));
  }

  private Reply list(Provenance.Salvage salvage) throws IOException {
    if (salvage == null) {
      return new Problem(404, "This service has never been salvaged.").toReply();
    }
    Path folder = Files.createTempDirectory("coref-salvage");
    Path file = folder.resolve("list");
    try {
      deployment.storage().blobs().fetch(salvage.listBlob(), file);
      return Reply.of("application/gzip", Files.readAllBytes(file));
    } finally {
      Files.deleteIfExists(file);
      Files.delete(folder);
    }
  }

  private CompletableFuture<Reply> call(Callable<Reply> work) {
    return blocking.call(work).orTimeout(TIMEOUT_SECONDS, SECONDS);
  }
}
