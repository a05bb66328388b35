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
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * The part of {@link FormerIdUpgrade} that reads the {@link MentionLog}. For the epochs that it
 * covers, that says whom each retired id named, and each id that survived a "same" on two mentions.
 */
final class LoggedMovesUpgrade {
  private static final long NOW = Long.MAX_VALUE;

  private LoggedMovesUpgrade() {}

  private record Move(long epoch, long handle, long to) {
    static Move read(ByteReader in) {
      return new Move(in.varint(), in.key(), in.signed());
    }
  }

  /** The log has every epoch after {@code since}. A recount must follow. */
  static void run(Workers workers, int generation, long since) {
    Map<Long, Set<Long>> merges = new HashMap<>();
    for (byte[] payload : workers.run(new SendLoggedMovesStage(generation, since)).payloads()) {
      ByteReader in = new ByteReader(payload);
      merges.computeIfAbsent(in.key(), id -> new TreeSet<>()).add(in.varint());
    }
    workers.run(new FindLastMovesStage());
    workers.run(new NoteLoggedIdsStage());
    if (!merges.isEmpty()) {
      workers.run(new NoteLoggedSidesStage(generation, since, merges));
    }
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

  /** Its payloads are the id and the epoch of each arrival of a mention that a "same" names. */
  private record SendLoggedMovesStage(int generation, long since) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forEachMention(
          shard,
          generation,
          since,
          (handle, entities) -> {
            for (long epoch : entities.headMap(NOW).keySet()) {
              long from = entities.get(epoch);
              long to = entities.higherEntry(epoch).getValue();
              if (from == EntityIds.NONE || from == to) {
                continue;
              }
              exchange.send(MessageChannels.DEPARTURES, from).varint(epoch).key(handle).signed(to);
              if (to != EntityIds.NONE && isNamedBySame(shard, handle)) {
                counters.addPayload(new ByteWriter().key(to).varint(epoch).toBytes());
              }
            }
          });
    }

    private static boolean isNamedBySame(Shard shard, long handle) {
      return Arrays.stream(ConstraintFactor.pairEnds(MentionConstraints.current(shard, handle)))
          .anyMatch(Bindings::isOfSame);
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

  private record NoteLoggedSidesStage(int generation, long since, Map<Long, Set<Long>> merges)
      implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forEachMention(
          shard,
          generation,
          since,
          (handle, entities) -> {
            for (long id : entities.values()) {
              for (long epoch : merges.getOrDefault(id, Set.of())) {
                long before = entities.ceilingEntry(epoch).getValue();
                if (before != EntityIds.NONE && entities.higherEntry(epoch).getValue() == id) {
                  IdHistory history = IdHistory.of(shard, handle);
                  history.add(new MergeSide(id, before == id ? epoch : MergeSide.JOINED));
                  history.store(shard, handle);
                }
              }
            }
          });
    }
  }
}
