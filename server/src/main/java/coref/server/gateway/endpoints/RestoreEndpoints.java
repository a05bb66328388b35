package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.server.Pool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.server.gateway.http.Uploads;
import coref.store.restore.Chunk;
import coref.store.restore.Staging;
import coref.store.restore.Submission;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Takes an export into {@link Staging} while the service is empty, and tells how far it has come.
 */
public final class RestoreEndpoints implements AutoCloseable {
  private final Deployment deployment;
  private final Epochs epochs;
  private final Uploads uploads;
  private final Ingest ingest;
  private final Staging staging;
  private final Pool pool = Pool.yielding("restore", 4);

  private interface BodyReader {
    Reply read(InputStream body) throws IOException;
  }

  public RestoreEndpoints(Deployment deployment, Epochs epochs, Uploads uploads, Ingest ingest) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.ingest = ingest;
    this.staging = new Staging(deployment.storage().blobs());
  }

  public CompletableFuture<Reply> upload(Request request) {
    return withBody(
        request,
        body -> {
          Chunk chunk = staging.upload(request.argument(), body);
          return Reply.object(
              json -> {
                json.writeStringField("kind", chunk.kind());
                json.writeStringField("blob", chunk.blob());
                json.writeStringField("checksum", chunk.checksum());
              });
        });
  }

  public CompletableFuture<Reply> submit(Request request) {
    return withBody(
        request,
        body -> {
          Submission slice = Staging.parse(body.readAllBytes());
          Staging.State before = staging.state();
          if (before.isComplete() && !before.slices().get(0).export().equals(slice.export())) {
            throw new Problem(
                409, "Another export is being restored: " + before.slices().get(0).export() + ".");
          }
          staging.submit(slice);
          deployment.wake();
          return describe(epochs.lastSeen()).withStatus(202);
        });
  }

  /** Also while mentions wait, since a restore that keeps failing holds them back. */
  public CompletableFuture<Reply> abort(Request request) {
    return whileEmpty(
        Manifest::isEmpty,
        () -> {
          staging.clear();
          return describe(epochs.lastSeen());
        });
  }

  public CompletableFuture<Reply> state(Request request) {
    return epochs.readLatest(snapshot -> pool.call(() -> describe(snapshot)));
  }

  private CompletableFuture<Reply> withBody(Request request, BodyReader reader) {
    Context loop = Vertx.currentContext();
    return uploads
        .receive(request.http())
        .toCompletionStage()
        .toCompletableFuture()
        .thenCompose(
            upload ->
                whileEmpty(this::isEmpty, () -> reader.read(upload.read()))
                    .whenComplete((reply, e) -> loop.runOnContext(v -> upload.release())));
  }

  private CompletableFuture<Reply> whileEmpty(Predicate<Manifest> empty, Callable<Reply> work) {
    return epochs
        .latest()
        .thenCompose(
            snapshot ->
                empty.test(snapshot)
                    ? pool.call(work)
                    : completedFuture(
                        new Problem(
                                409,
                                "The service is not empty; restore into a new one. Nothing was changed.")
                            .toReply()));
  }

  private boolean isEmpty(Manifest snapshot) {
    return snapshot.isEmpty() && ingest.waiting(snapshot) == 0;
  }

  private Reply describe(Manifest snapshot) throws IOException {
    Staging.State staged = snapshot.isEmpty() ? staging.state() : null;
    return Reply.object(
        json -> {
          Provenance.Restore restore = snapshot.provenance().restore();
          if (restore != null) {
            json.writeStringField("state", "restored");
            json.writeStringField("export", restore.export());
            json.writeNumberField("epoch", restore.epoch());
          } else if (staged == null || (!staged.isComplete() && !isEmpty(snapshot))) {
            json.writeStringField("state", "not_empty");
          } else {
            write(staged, json);
          }
        });
  }

  private static void write(Staging.State staged, JsonGenerator json) throws IOException {
    if (staged.refusal() != null) {
      json.writeStringField("state", "refused");
      json.writeStringField("detail", staged.refusal());
    } else if (staged.slices().isEmpty()) {
      json.writeStringField("state", "empty");
    } else {
      json.writeStringField("state", staged.isComplete() ? "restoring" : "receiving");
      json.writeStringField("export", staged.slices().get(0).export());
      json.writeObjectField("slices", staged.slices().stream().map(Submission::part).toList());
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
