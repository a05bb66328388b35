package coref.replication.log;

import coref.store.log.Cut;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What a gateway has acknowledged, and no published cut was seen to hold. Thread-safe. */
public final class UnpublishedAppends {
  /** By stream and entry. */
  private final Map<Long, NavigableMap<Long, Integer>> mentions = new HashMap<>();

  private long total;

  public synchronized void add(EntryAddress stored, int count) {
    mentions
        .computeIfAbsent(stored.stream(), absent -> new TreeMap<>())
        .merge(stored.entry(), count, Integer::sum);
    total += count;
  }

  /** It forgets what the cut holds: later cuts leave out a trimmed stream, which would look new. */
  public synchronized long mentionsBeyond(Cut published) {
    mentions.forEach((stream, entries) -> drop(entries.headMap(published.of(stream).entries())));
    mentions.values().removeIf(Map::isEmpty);
    return total;
  }

  public synchronized List<Long> streams() {
    return List.copyOf(mentions.keySet());
  }

  /** For a stream that is certain to have been trimmed. */
  public synchronized void forget(long stream) {
    Optional.ofNullable(mentions.remove(stream)).ifPresent(this::drop);
  }

  private void drop(Map<Long, Integer> entries) {
    entries.values().forEach(count -> total -= count);
    entries.clear();
  }
}
