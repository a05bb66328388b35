package coref.server.gateway.endpoints;

import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Looks for an id among the acknowledged mentions that a snapshot does not hold. Thread-safe. */
final class WaitingMentions {
  private static final int ENTRIES_AT_ONCE = 32;
  private static final int MAX_REMEMBERED = 64;

  enum Outcome {
    FOUND,
    ABSENT,
    /** The time is up. The next search for the id goes on from here. */
    UNFINISHED
  }

  /** For the ids of unfinished searches: how many entries of each stream do not have it. */
  private final Map<String, Map<Long, Long>> searched =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, Map<Long, Long>> eldest) {
              return size() > MAX_REMEMBERED;
            }
          });

  /** It may fail, or miss the id, if a newer snapshot has had the log trimmed meanwhile. */
  Outcome search(String id, IngestLog log, Cut published, long giveUpAtNanos) throws IOException {
    Map<Long, Long> done = searched.computeIfAbsent(id, absent -> new ConcurrentHashMap<>());
    boolean[] found = {false};
    for (var range : log.cut(published).streams().entrySet()) {
      long stream = range.getKey();
      long end = range.getValue().entries();
      long next = Math.max(published.of(stream).entries(), done.getOrDefault(stream, 0L));
      for (; next < end && !found[0]; next += ENTRIES_AT_ONCE) {
        if (System.nanoTime() - giveUpAtNanos > 0) {
          done.put(stream, next);
          return Outcome.UNFINISHED;
        }
        log.read(
            stream,
            next,
            Math.min(end, next + ENTRIES_AT_ONCE),
            entry -> entry.forEach(mention -> found[0] |= mention.id().equals(id), event -> {}));
      }
      if (!found[0]) {
        done.put(stream, end);
      }
    }
    searched.remove(id);
    return found[0] ? Outcome.FOUND : Outcome.ABSENT;
  }
}
