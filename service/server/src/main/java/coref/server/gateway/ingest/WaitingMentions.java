package coref.server.gateway.ingest;

import coref.inference.schema.Presence;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Looks for an id among the acknowledged mentions that a snapshot does not hold. Thread-safe. */
public final class WaitingMentions {
  private static final int ENTRIES_AT_ONCE = 32;
  private static final int MAX_REMEMBERED = 64;

  public enum Outcome {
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
  public Outcome search(String id, IngestLog log, Cut published, long giveUpAtNanos)
      throws IOException {
    Map<Long, Long> done = searched.computeIfAbsent(id, absent -> new ConcurrentHashMap<>());
    boolean[] found = {false};
    Consumer<Mention> seek =
        mention -> found[0] |= mention.id().equals(id) && !mention.isWithdrawal();
    if (!read(log, published, done, giveUpAtNanos, seek, () -> found[0])) {
      return Outcome.UNFINISHED;
    }
    searched.remove(id);
    return found[0] ? Outcome.FOUND : Outcome.ABSENT;
  }

  /**
   * Removes the ids that wait. It may fail or miss one as {@link #search} may. Returns false if the
   * time is up.
   */
  public static boolean removeFrom(
      Set<String> ids, IngestLog log, Cut published, long giveUpAtNanos) throws IOException {
    Consumer<Mention> remove =
        mention -> {
          if (!mention.isWithdrawal()) {
            ids.remove(mention.id());
          }
        };
    return read(log, published, new HashMap<>(), giveUpAtNanos, remove, ids::isEmpty);
  }

  /**
   * Raises each id's revision to the highest that waits for it, leaving out corrections that came
   * after this ticket was drawn. It may fail or miss one as {@link #search} may. Returns false if
   * the time is up.
   */
  public static boolean raiseRevisions(
      Map<String, Long> highest, long ticket, IngestLog log, Cut published, long giveUpAtNanos)
      throws IOException {
    // A party that still has to be numbered may get any id of its filing.
    Map<String, Long> ofFilings = new HashMap<>();
    highest
        .keySet()
        .forEach(
            id ->
                PartyId.parse(id)
                    .ifPresent(party -> ofFilings.put(party.filing(), Long.MIN_VALUE)));
    Consumer<Mention> raise =
        mention -> {
          if (!mention.isWithdrawal()
              && !mention.isTombstone()
              && Presence.isKnownTo(
                  ticket, mention.revision(), mention.afterTicket(), Presence.numberOf(mention))) {
            PartyId.ofUnnumbered(mention)
                .ifPresent(
                    party ->
                        ofFilings.computeIfPresent(
                            party.filing(),
                            (filing, known) -> Math.max(known, mention.revision())));
            highest.computeIfPresent(
                mention.id(), (id, known) -> Math.max(known, mention.revision()));
          }
        };
    boolean isDone = read(log, published, new HashMap<>(), giveUpAtNanos, raise, () -> false);
    highest.replaceAll(
        (id, known) ->
            PartyId.parse(id)
                .map(party -> Math.max(known, ofFilings.get(party.filing())))
                .orElse(known));
    return isDone;
  }

  /**
   * Returns false if the time is up.
   *
   * @param done how many entries of each stream have been read. It is brought up to date
   */
  private static boolean read(
      IngestLog log,
      Cut published,
      Map<Long, Long> done,
      long giveUpAtNanos,
      Consumer<Mention> mentions,
      BooleanSupplier isEnough)
      throws IOException {
    for (var range : log.cut(published).streams().entrySet()) {
      long stream = range.getKey();
      long end = range.getValue().entries();
      long next = Math.max(published.of(stream).entries(), done.getOrDefault(stream, 0L));
      for (; next < end && !isEnough.getAsBoolean(); next += ENTRIES_AT_ONCE) {
        if (System.nanoTime() - giveUpAtNanos > 0) {
          done.put(stream, next);
          return false;
        }
        log.read(
            stream,
            next,
            Math.min(end, next + ENTRIES_AT_ONCE),
            entry -> entry.forEach(mentions, event -> {}));
      }
      if (!isEnough.getAsBoolean()) {
        done.put(stream, end);
      }
    }
    return true;
  }
}
