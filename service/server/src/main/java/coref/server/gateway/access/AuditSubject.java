package coref.server.gateway.access;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import coref.inference.schema.EntityIds;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntityHandles;
import coref.query.results.AmbiguousIdException;
import coref.query.shard.EntityOfMentionQuery.FormerIdsOf;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * What an auditor asks about. An entity is also sought under each id that any of its mentions has
 * had, since an entry has the id of its time.
 */
public record AuditSubject(Set<String> ids, boolean isEntity) {
  private static final int MENTIONS_PER_READ = 10_000;
  private static final int TIMEOUT_SECONDS = 10;

  /** It blocks. Only an entity's id needs a snapshot. */
  public static AuditSubject of(String id, Supplier<SnapshotReader> newest) {
    Set<String> ids = new HashSet<>(Set.of(id));
    if (EntityIds.parse(id) == EntityIds.NONE) {
      return new AuditSubject(ids, false);
    }
    SnapshotReader reader = newest.get();
    try {
      addIdsOf(id, reader, ids);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof AmbiguousIdException ambiguous)) {
        throw e;
      }
      ambiguous.candidates().forEach(part -> addIdsOf(part.id(), reader, ids));
    }
    return new AuditSubject(ids, true);
  }

  private static void addIdsOf(String id, SnapshotReader reader, Set<String> ids) {
    for (long read = 0, size = 1; read < size; ) {
      Optional<EntityHandles> page = await(reader.handles(id, read, MENTIONS_PER_READ));
      if (page.isEmpty() || page.get().handles().length == 0) {
        return;
      }
      List<FormerIdsOf> queries =
          Arrays.stream(page.get().handles()).mapToObj(FormerIdsOf::new).toList();
      ids.add(page.get().entity().id());
      await(reader.shards().queryAll(queries)).stream()
          .flatMapToLong(Arrays::stream)
          .distinct()
          .forEach(former -> ids.add(EntityIds.format(former)));
      read += queries.size();
      size = page.get().entity().size();
    }
  }

  private static <T> T await(CompletableFuture<T> answer) {
    return answer.orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }

  /** A download may have held any entity. */
  public boolean isIn(JsonNode details) {
    return holds(details) || (isEntity && AuditTrail.isDownload(details.path("route").asText()));
  }

  private boolean holds(JsonNode json) {
    return json.isTextual()
        ? ids.contains(json.textValue())
        : json.valueStream().anyMatch(this::holds);
  }
}
