package coref.server.gateway.changes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.server.gateway.http.ProblemException;
import coref.store.watchlists.OwnedWatchlists.StoredList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * What a PUT or a PATCH does to a watchlist.
 *
 * @param replaces whether the ids that the list had are dropped
 * @param seen null to leave that as it is
 */
record WatchlistEdit(boolean replaces, LongSet add, LongSet remove, Long seen) {
  static final int MAX_ENTITIES = 100_000;

  static WatchlistEdit ofPut(ObjectNode body) {
    requireOnly(body, List.of("entities", "seen"));
    return new WatchlistEdit(true, ids(body, "entities"), LongSet.of(), seenIn(body));
  }

  static WatchlistEdit ofPatch(ObjectNode body) {
    requireOnly(body, List.of("add", "remove", "seen"));
    return new WatchlistEdit(
        false,
        body.has("add") ? ids(body, "add") : LongSet.of(),
        body.has("remove") ? ids(body, "remove") : LongSet.of(),
        seenIn(body));
  }

  private static void requireOnly(ObjectNode body, List<String> fields) {
    body.forEachEntry(
        (name, value) -> {
          if (!fields.contains(name)) {
            throw new BadInputException(
                "There is no field \"%s\"; expected %s".formatted(name, String.join(", ", fields)));
          }
        });
  }

  private static LongSet ids(ObjectNode body, String field) {
    JsonNode given = body.path(field);
    if (!given.isArray() || given.size() > MAX_ENTITIES) {
      throw new BadInputException(
          "\"%s\" has to be a list of up to %d ids".formatted(field, MAX_ENTITIES));
    }
    LongSet ids = new LongLinkedOpenHashSet(given.size());
    given.forEach(id -> ids.add(WatchEndpoint.entity(field, id)));
    return ids;
  }

  private static Long seenIn(ObjectNode body) {
    return body.has("seen") ? WatchEndpoint.epoch("seen", body.get("seen")) : null;
  }

  /** {@code old} is null for a new list, whose changes are reported from the newest epoch on. */
  StoredList applyTo(StoredList old, long newestEpoch) {
    if (seen != null && seen > newestEpoch) {
      throw new BadInputException(
          "\"seen\" is %d, but the newest epoch is %d".formatted(seen, newestEpoch));
    }
    LongSet ids = new LongLinkedOpenHashSet();
    if (old != null && !replaces) {
      old.entities().longStream().filter(id -> !remove.contains(id)).forEachOrdered(ids::add);
    }
    ids.addAll(add);
    if (ids.size() > MAX_ENTITIES) {
      throw new ProblemException(
          409,
          "The list would have %d entities, and %d is the limit. Nothing was changed."
              .formatted(ids.size(), MAX_ENTITIES));
    }
    long since = old == null ? newestEpoch : old.seen();
    return new StoredList(
        new LongArrayList(ids), seen == null ? since : seen, /* restored= */ false);
  }
}
