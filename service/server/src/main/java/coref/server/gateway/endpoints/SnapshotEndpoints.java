package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coref.client.ApiConstants;
import coref.common.BadInputException;
import coref.dataflow.Sharding;
import coref.inference.schema.ResolutionState;
import coref.model.mentions.PartyId;
import coref.model.mentions.Revisions;
import coref.model.mentions.Source;
import coref.query.SnapshotReader;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.shard.ConflictsQuery.Unserved;
import coref.query.shard.ConflictsQuery.Unserved.Role;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.Right;
import coref.server.gateway.http.Route;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.LastFit;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** A snapshot as a whole: its figures, its model, and its contents as streams. */
public final class SnapshotEndpoints {
  /** Each holds a chunk in memory while its reader takes its time. */
  private static final int MAX_STREAMS = 64;

  public static final String NDJSON = "application/x-ndjson";

  private interface ChunkSupplier
      extends BiFunction<SnapshotReader, HandleRange, CompletableFuture<LineChunk>> {}

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final BoundedThreadPool blocking;

  /** By their callers' accounts. Used on the event loop only. */
  private final Multiset<String> streams = HashMultiset.create();

  public SnapshotEndpoints(
      Deployment deployment, SnapshotSelector epochs, BoundedThreadPool blocking) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.blocking = blocking;
  }

  public CompletableFuture<ApiResponse> describe(ApiRequest request) {
    return epochs.laterThanAsked(request).thenCompose(waited -> figures(request));
  }

  private CompletableFuture<ApiResponse> figures(ApiRequest request) {
    return read(
        request,
        request.flag("hold") && request.caller().rights().contains(Right.READ),
        snapshot ->
            completedFuture(
                ApiResponse.object(
                    json -> {
                      ApiJson.writeFigures(snapshot, json);
                      long restored = snapshot.provenance().restoredRevision();
                      if (restored > Revisions.BASE_MAX) {
                        json.writeNumberField("restored_revision", restored);
                      }
                      if (snapshot.resolution().model() != null) {
                        json.writeObjectField("fit", LastFit.of(snapshot.resolution().model()));
                      }
                      if (!snapshot.provenance().gaps().isEmpty()) {
                        json.writeObjectField("gaps", snapshot.provenance().gaps());
                      }
                      json.writeNumberField("export_format", ExportFolder.FORMAT);
                      json.writeObjectField("report", snapshot.report());
                    })));
  }

  public CompletableFuture<ApiResponse> model(ApiRequest request) {
    return read(
        request,
        /* hold= */ false,
        snapshot -> {
          ResolutionState.ModelRef model = snapshot.resolution().model();
          return blocking
              .call(() -> model == null ? new byte[0] : load(model))
              .thenApply(bytes -> ApiResponse.of("application/octet-stream", bytes));
        });
  }

  private byte[] load(ResolutionState.ModelRef model) throws IOException {
    return BlobModelStore.bytesOf(deployment.storage().blobs(), model.address());
  }

  /** Streams one kind of an export's files, other than the decisions. */
  public Route.Endpoint lines(ExportFile kind) {
    String type = kind.isJson() ? NDJSON : "text/tab-separated-values; charset=utf-8";
    return request -> {
      if (kind == ExportFile.BINDINGS) {
        requireCurrentExporter(request);
      }
      return stream(
          request,
          type,
          slice(request),
          (reader, rest) -> reader.lines(kind, rest, request.caller().seesReplacedBodies()));
    };
  }

  /**
   * An older command would leave out the files that it does not know. It names no version, so it is
   * refused a stream that every export needs, and that is of no other use.
   */
  private static void requireCurrentExporter(ApiRequest request) {
    if (request.integer("export_format", 0) < ExportFolder.FORMAT) {
      throw new BadInputException(
          "This command is older than the service, so its export would lack files. Use the service's version of coref. Any other program has to pass export_format="
              + ExportFolder.FORMAT);
    }
  }

  /** A feed that may not read can still list its own source, in order to replace it. */
  public CompletableFuture<ApiResponse> ids(ApiRequest request) {
    String source = Source.checkName(request.parameters().getOrDefault("source", ""));
    if (!request.caller().rights().contains(Right.READ)
        && !source.equals(request.caller().source())) {
      throw new ProblemException(
          403,
          "Listing the ids of \"%s\" needs the right \"read\" too, or a token for that source."
              .formatted(source));
    }
    long before = LoadEndpoint.numberIn(request, "before");
    return stream(
        request,
        NDJSON,
        slice(request),
        (reader, rest) -> reader.sources().idsOf(source, before, rest));
  }

  /** For whoever erases a person, and has to find her bodies that no entity lists. */
  public CompletableFuture<ApiResponse> unserved(ApiRequest request) {
    List<String> texts = request.parameters().getOrDefault("text", "").lines().toList();
    if (texts.isEmpty() || texts.stream().anyMatch(it -> PartyId.plainWords(it).isEmpty())) {
      throw new BadInputException("\"text\" needs a name or a value on each of its lines");
    }
    Role role =
        Stream.of(Role.values())
            .filter(it -> it.label().equals(request.parameter("kind")))
            .findAny()
            .orElseThrow(
                () ->
                    new BadInputException(
                        "\"kind\" has to be \"withdrawn\", \"conflict\" or \"superseded\""));
    boolean withBody = request.caller().seesReplacedBodies();
    return stream(
        request,
        NDJSON,
        slice(request),
        (reader, rest) -> {
          Sharding sharding = reader.shards().sharding();
          long shardEnd = sharding.lastKey(sharding.shardOf(rest.first()));
          return reader.shards().query(new Unserved(rest, shardEnd, role, texts, withBody));
        });
  }

  public CompletableFuture<ApiResponse> decisions(ApiRequest request) {
    HandleRange mentions = slice(request);
    return stream(
        request,
        NDJSON,
        HandleRange.ALL,
        (reader, rest) -> reader.decisions().lines(mentions, rest));
  }

  private static HandleRange slice(ApiRequest request) {
    return slice(request, "part");
  }

  /** The slice that the parameter of this name and its plural ask for. */
  public static HandleRange slice(ApiRequest request, String part) {
    String parts = part + "s";
    if ((request.parameter(part) == null) != (request.parameter(parts) == null)) {
      throw new BadInputException(
          "\"%s\" and \"%s\" go together; give both, or neither".formatted(part, parts));
    }
    return HandleRange.of(request.integer(part, 0), request.integer(parts, 1));
  }

  private CompletableFuture<ApiResponse> stream(
      ApiRequest request, String type, HandleRange slice, ChunkSupplier chunks) {
    admitStream(request);
    return read(
        request,
        /* hold= */ false,
        snapshot -> {
          SnapshotReader reader =
              new SnapshotReader(snapshot, deployment.shards(snapshot, /* bulk= */ true));
          return stream(request, snapshot, type, slice, rest -> chunks.apply(reader, rest));
        });
  }

  /** Sends the slice chunk by chunk, and holds the snapshot meanwhile. Admit the request first. */
  public CompletableFuture<ApiResponse> stream(
      ApiRequest request,
      Manifest snapshot,
      String type,
      HandleRange slice,
      Function<HandleRange, CompletableFuture<LineChunk>> chunks) {
    // A stream confirms nothing before its end, so it need not wait until the voters take writes.
    var unused = epochs.hold(snapshot, request);
    boolean marksGaps = request.http().headers().contains(ApiConstants.BLANK_LINES_HEADER);
    return part(
            type,
            rest ->
                epochs
                    .unlessIncomplete(snapshot, chunks.apply(rest))
                    .thenCompose(
                        chunk -> epochs.unlessPurged(snapshot).thenApply(retained -> chunk))
                    .thenApply(chunk -> marksGaps ? chunk.orBlankLine() : chunk),
            slice)
        .thenApply(
            first -> marksGaps ? first.withHeader(ApiConstants.BLANK_LINES_HEADER, "true") : first);
  }

  /** Counts the request among the open streams until it ends, or refuses it. */
  public void admitStream(ApiRequest request) {
    if (request.http().version() == HttpVersion.HTTP_1_0) {
      throw new ProblemException(505, "In HTTP/1.0 a stream that fails looks whole; use HTTP/1.1.");
    }
    String account = request.caller().account();
    // Each caller leaves as many to the others as it has.
    if (streams.count(account) >= MAX_STREAMS - streams.size()) {
      throw ProblemException.overloaded(
          "Too many streams are open here; try again, or ask another node.");
    }
    streams.add(account);
    request.finished().onComplete(status -> streams.remove(account));
  }

  private static CompletableFuture<ApiResponse> part(
      String type, Function<HandleRange, CompletableFuture<LineChunk>> chunks, HandleRange slice) {
    return chunks
        .apply(slice)
        .thenApply(
            chunk -> {
              ApiResponse part = ApiResponse.of(type, chunk.lines());
              return chunk.rest() == null
                  ? part
                  : part.followedBy(() -> part(type, chunks, chunk.rest()));
            });
  }

  private CompletableFuture<ApiResponse> read(
      ApiRequest request, boolean hold, SnapshotSelector.SnapshotHandler handler) {
    SnapshotSelector.SnapshotHandler reading =
        snapshot ->
            hold
                ? epochs.hold(snapshot, request).thenCompose(held -> handler.apply(snapshot))
                : handler.apply(snapshot);
    String epoch = request.argument();
    if (epoch.equals("latest")) {
      return epochs.readLatest(request, reading);
    }
    if (!epoch.matches("[0-9]{1,18}")) {
      throw new BadInputException(
          "The epoch is \"" + epoch + "\"; expected a number from 0 on, or \"latest\"");
    }
    return epochs.readAt(request, Long.parseLong(epoch), reading);
  }
}
