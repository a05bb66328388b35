package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.MergeSide;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * The part of {@link FormerIdUpgrade} that reads the {@link MentionLog}. For the epochs that it
 * covers, that says whom each retired id named, and each id that survived a "same".
 */
final class LoggedMovesUpgrade {
  private static final long NOW = Long.MAX_VALUE;

  private LoggedMovesUpgrade() {}

  private record Move(long epoch, long handle, long to) {
    static Move read(ByteReader in) {
      return new Move(in.varint(), in.key(), in.signed());
    }
  }

  /** The end of a joined mention's stay. It has not left an id that was retired with it. */
  private record Going(long epoch, boolean left) {
    static Going of(long id, NavigableMap<Long, Long> path, IdHistory history) {
      long epoch =
          path.descendingKeySet().stream()
              .filter(it -> path.get(it) == id)
              .findFirst()
              .orElseThrow();
      return epoch == NOW || history.hadId(id)
          ? new Going(NOW, false)
          : new Going(epoch, during(epoch, path).to() != EntityIds.NONE);
    }

    Going later(Going other) {
      return other.epoch > epoch || (other.epoch == epoch && other.left) ? other : this;
    }
  }

  /**
   * The log has every epoch after {@code since}. A recount must follow. Returns for each merged id
   * whether the last joined mention to go has left for another entity, as against being erased.
   */
  static Map<Long, Boolean> run(Workers workers, int generation, long since) {
    List<List<Long>> mentionPairs = new ArrayList<>();
    Set<Set<Long>> entityPairs = new HashSet<>();
    for (byte[] payload : workers.run(new ListSamesStage()).payloads()) {
      Decision same = Decision.readFrom(new ByteReader(payload));
      if (same.isOnEntities()) {
        entityPairs.add(new HashSet<>(same.entities().stream().map(EntityIds::parse).toList()));
      } else {
        mentionPairs.add(same.mentions().stream().map(ShardLookup::keyOf).toList());
      }
    }
    Set<Long> named = new HashSet<>();
    mentionPairs.forEach(named::addAll);
    Counters sent = workers.run(new SendLoggedMovesStage(generation, since, named, entityPairs));
    Map<Long, Set<Long>> merges = mergesIn(sent.payloads(), mentionPairs, entityPairs);
    workers.run(new FindLastMovesStage());
    workers.run(new NoteLoggedIdsStage());
    Map<Long, Going> last = new HashMap<>();
    if (!merges.isEmpty()) {
      for (byte[] payload :
          workers.run(new NoteLoggedSidesStage(generation, since, merges)).payloads()) {
        ByteReader in = new ByteReader(payload);
        last.merge(in.key(), new Going(in.varint(), in.count() == 1), Going::later);
      }
    }
    return last.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, it -> it.getValue().left));
  }

  /** For each id, the epochs in which the two subjects of a "same" came together under it. */
  private static Map<Long, Set<Long>> mergesIn(
      List<byte[]> payloads, List<List<Long>> mentionPairs, Set<Set<Long>> entityPairs) {
    Map<Long, NavigableMap<Long, Long>> paths = new HashMap<>();
    for (byte[] payload : payloads) {
      ByteReader in = new ByteReader(payload);
      NavigableMap<Long, Long> path = paths.computeIfAbsent(in.key(), handle -> new TreeMap<>());
      while (in.hasMore()) {
        path.put(in.varint(), in.signed());
      }
    }
    Map<Long, List<NavigableMap<Long, Long>>> partners = new HashMap<>();
    for (List<Long> pair : mentionPairs) {
      for (int i = 0; i < 2 && paths.keySet().containsAll(pair); i++) {
        partners
            .computeIfAbsent(pair.get(i), handle -> new ArrayList<>())
            .add(paths.get(pair.get(1 - i)));
      }
    }
    Map<Long, Set<Long>> merges = new HashMap<>();
    paths.forEach(
        (handle, path) -> {
          for (long epoch : path.headMap(NOW).keySet()) {
            Departure move = during(epoch, path);
            if (isBetween(entityPairs, move)
                || partners.getOrDefault(handle, List.of()).stream()
                    .map(partner -> during(epoch, partner))
                    .anyMatch(other -> other.to() == move.to() && other.from() != move.from())) {
              merges.computeIfAbsent(move.to(), id -> new TreeSet<>()).add(epoch);
            }
          }
        });
    merges.remove(EntityIds.NONE);
    return merges;
  }

  private static Departure during(long epoch, NavigableMap<Long, Long> path) {
    return new Departure(path.ceilingEntry(epoch).getValue(), path.higherEntry(epoch).getValue());
  }

  private static boolean isBetween(Set<Set<Long>> entityPairs, Departure move) {
    return move.from() != move.to() && entityPairs.contains(Set.of(move.from(), move.to()));
  }

  /**
   * Gives each handle, erased or not, with its entity before each epoch that changed it, and before
   * {@link #NOW}. It holds one bucket at a time.
   */
  private static void forEachMention(
      Shard shard, int generation, long since, BiConsumer<Long, NavigableMap<Long, Long>> visitor) {
    long first = shard.sharding().firstKey(shard.index());
    for (long last = shard.sharding().lastKey(shard.index());
        last >= first;
        last = BucketLog.bucketOf(last) - 1) {
      KeyRange bucket = new KeyRange(BucketLog.bucketOf(last), last);
      Map<Long, NavigableMap<Long, Long>> mentions = new TreeMap<>();
      // Only an epoch's first pass says what a snapshot showed.
      MentionLog.EntryVisitor note =
          entry ->
              mentions
                  .computeIfAbsent(entry.handle(), handle -> new TreeMap<>())
                  .putIfAbsent(entry.epoch(), entry.was());
      MentionLog.scan(shard, bucket, since, BucketLog.WITHIN_BUCKET, note);
      shard.scan(
          InferenceTables.of(generation).assignments(),
          bucket.first(),
          bucket.last(),
          (handle, row) -> {
            note.visit(new MentionLog.Entry(handle, NOW, Assignment.fromRow(row).entity(), false));
            return true;
          });
      mentions.values().forEach(entities -> entities.putIfAbsent(NOW, EntityIds.NONE));
      mentions.forEach(visitor);
    }
  }

  /** Its payloads are each "same", revoked or not: another may still hold its merge together. */
  private record ListSamesStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            Decision decision = DecisionState.fromRow(row).decision();
            if (decision.kind() == Decision.Kind.SAME) {
              ByteWriter payload = new ByteWriter();
              decision.writeTo(payload);
              counters.addPayload(payload.toBytes());
            }
            return true;
          });
    }
  }

  /**
   * Its payloads are the paths of the named mentions, and of one that made each merge of entities.
   */
  private record SendLoggedMovesStage(
      int generation, long since, Set<Long> named, Set<Set<Long>> entityPairs) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Set<Departure> reported = new HashSet<>();
      forEachMention(
          shard,
          generation,
          since,
          (handle, path) -> {
            boolean wanted = named.contains(handle);
            for (long epoch : path.headMap(NOW).keySet()) {
              Departure move = during(epoch, path);
              if (move.from() != EntityIds.NONE && move.from() != move.to()) {
                exchange
                    .send(MessageChannels.DEPARTURES, move.from())
                    .varint(epoch)
                    .key(handle)
                    .signed(move.to());
                wanted |= isBetween(entityPairs, move) && reported.add(move);
              }
            }
            if (wanted) {
              ByteWriter payload = new ByteWriter().key(handle);
              path.forEach((epoch, entity) -> payload.varint(epoch).signed(entity));
              counters.addPayload(payload.toBytes());
            }
          });
    }
  }

  /** A retired id last named the mentions that left it last. */
  private record FindLastMovesStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.DEPARTURES,
          Move::read,
          (id, moves) -> {
            long successor = new ShardLookup(shard, InferenceTables.of(0)).successor(id);
            if (successor == EntityIds.NONE || successor == id) {
              return;
            }
            long retired = moves.stream().mapToLong(Move::epoch).max().orElseThrow();
            for (Move move : moves) {
              if (move.epoch == retired && move.to != EntityIds.NONE) {
                exchange.send(MessageChannels.DEPARTURES, move.handle).key(id).key(move.to);
              }
            }
          });
    }
  }

  private record NoteLoggedIdsStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.DEPARTURES,
          in -> new FormerId(in.key(), in.key()),
          (handle, ids) -> {
            IdHistory history = IdHistory.of(shard, handle);
            ids.forEach(history::add);
            history.store(shard, handle);
          });
    }
  }

  /** Its payloads are the ids, each with the last {@link Going} of this shard. */
  private record NoteLoggedSidesStage(int generation, long since, Map<Long, Set<Long>> merges)
      implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Map<Long, Going> last = new TreeMap<>();
      forEachMention(shard, generation, since, (handle, path) -> note(handle, path, shard, last));
      last.forEach(
          (id, going) ->
              counters.addPayload(
                  new ByteWriter()
                      .key(id)
                      .varint(going.epoch)
                      .varint(going.left ? 1 : 0)
                      .toBytes()));
    }

    private void note(
        long handle, NavigableMap<Long, Long> path, Shard shard, Map<Long, Going> last) {
      for (long id : path.values()) {
        for (long epoch : merges.getOrDefault(id, Set.of())) {
          Departure move = during(epoch, path);
          if (move.from() != EntityIds.NONE && move.to() == id) {
            IdHistory history = IdHistory.of(shard, handle);
            if (move.from() == id) {
              history.add(new MergeSide(id, epoch));
            } else if (!history.hasSide(id)) {
              history.add(new MergeSide(id, MergeSide.JOINED));
              last.merge(id, Going.of(id, path, history), Going::later);
            }
            history.store(shard, handle);
          }
        }
      }
    }
  }
}
