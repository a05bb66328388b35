package coref.server.gateway.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import coref.query.shard.MentionByIdQuery.HighestRevision;
import coref.query.shard.ShardClient;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks up what a snapshot has of many ids. */
public final class StoredIds {
  private static final int CONCURRENT_LOOKUPS = 256;
  private static final int TIMEOUT_SECONDS = 10;

  private StoredIds() {}

  /** It blocks. */
  public static Map<String, HighestRevision.Answer> read(
      Collection<String> ids, ShardClient shards) {
    Map<String, HighestRevision.Answer> stored = new HashMap<>();
    for (List<String> some : Iterables.partition(ids, CONCURRENT_LOOKUPS)) {
      List<HighestRevision.Answer> answers =
          shards
              .queryAll(some.stream().map(HighestRevision::new).toList())
              .orTimeout(TIMEOUT_SECONDS, SECONDS)
              .join();
      for (int i = 0; i < some.size(); i++) {
        stored.put(some.get(i), answers.get(i));
      }
    }
    return stored;
  }
}
