package coref.query.index;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.query.index.NamePostingList.NameDelta;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The query index's first stage. Each changed mention is reported to the entity that it left and
 * the one that it joined, and to the shards of its name and of its values. A text that comes or
 * goes is also sent to the {@link DocumentIndex}.
 *
 * <p>One event can move any number of old mentions, as when a very large entity takes another id,
 * and no smaller pass makes those fewer. So a home is sent only so many values of mentions that
 * merely move. The others wait in {@link IndexTables#POSTPONED_MOVES} for a further pass.
 *
 * @param movableBytes about how much of those values all shards together send to one
 */
record EmitIndexDeltasStage(
    ResolutionState resolution, long epoch, PassPosition pass, long movableBytes) implements Stage {
  /** Bounds what one pass writes for mentions that share their few values. */
  private static final int MAX_RESUMED = 1 << 17;

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, resolution);
    ChangeHistory.MentionFlows flows = new ChangeHistory.MentionFlows();
    MentionErasures erasures = new MentionErasures(shard, epoch);
    long maxTerms = movableBytes / Summary.BYTES_PER_VALUE / shard.sharding().shards();
    DeltaCombiner combiner = new DeltaCombiner(exchange, shard.sharding(), maxTerms);
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          emit(shard, lookup, handle, MentionChange.fromRow(row), flows, erasures, combiner);
          return true;
        });
    erasures.save(counters);
    resumeMoves(shard, lookup, combiner, counters);
    combiner.close();
    if (pass == PassPosition.ONLY) {
      flows.send(exchange);
    }
  }

  private static void emit(
      Shard shard,
      ShardLookup lookup,
      long handle,
      MentionChange change,
      ChangeHistory.MentionFlows flows,
      MentionErasures erasures,
      DeltaCombiner combiner) {
    Assignment now = lookup.assignment(handle);
    if (change.before() == null) {
      Mention mention = lookup.effectiveMention(handle);
      combiner.add(now.entity(), ProfileDelta.adding(mention), true);
      combiner.documents.send(handle, null, mention);
      return;
    }
    long from = change.before().entity();
    byte[] postponed = shard.get(IndexTables.POSTPONED_MOVES, handle);
    if (postponed != null) {
      from = new ByteReader(postponed).key();
      shard.delete(IndexTables.POSTPONED_MOVES, handle);
    }
    if (now == null) { // It was erased.
      erasures.add(handle, from);
      combiner.documents.send(handle, change.replaced(), null);
      combiner.add(from, ProfileDelta.removing(change.replaced()), true);
      return;
    }
    flows.add(from, now.entity());
    if (change.replaced() != null) {
      combiner.add(from, ProfileDelta.removing(change.replaced()), true);
      Mention mention = lookup.effectiveMention(handle);
      combiner.add(now.entity(), ProfileDelta.adding(mention), true);
      combiner.documents.send(handle, change.replaced(), mention);
    } else if (from != now.entity() && !move(lookup, handle, from, now.entity(), combiner)) {
      shard.put(IndexTables.POSTPONED_MOVES, handle, new ByteWriter().key(from).toBytes());
    }
  }

  private static void resumeMoves(
      Shard shard, ShardLookup lookup, DeltaCombiner combiner, Counters counters) {
    LongList moved = new LongArrayList();
    shard.scan(
        IndexTables.POSTPONED_MOVES,
        (handle, row) -> {
          long from = new ByteReader(row).key();
          if (moved.size() < MAX_RESUMED
              && move(lookup, handle, from, lookup.assignment(handle).entity(), combiner)) {
            return moved.add(handle);
          }
          counters.add(QueryIndex.BEHIND, 1);
          return false;
        });
    moved.forEach((long handle) -> shard.delete(IndexTables.POSTPONED_MOVES, handle));
  }

  /** Returns whether both homes had room for it. */
  private static boolean move(
      ShardLookup lookup, long handle, long from, long to, DeltaCombiner combiner) {
    if (combiner.isFull(from) || combiner.isFull(to)) {
      return false;
    }
    Mention mention = lookup.effectiveMention(handle);
    combiner.add(from, ProfileDelta.removing(mention), false);
    combiner.add(to, ProfileDelta.adding(mention), false);
    return true;
  }

  /**
   * Sends an entity's first few mentions at once, and adds up the rest. So a huge entity's home
   * gets a few messages from each shard, however many of its mentions change.
   */
  static final class DeltaCombiner {
    private static final int MAX_SENT_SINGLY = 8;

    private record Key(long entity, NameSpelling spelling) {}

    private final Exchange exchange;
    private final Sharding sharding;
    private final DocumentIndex documents;
    private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    private final Map<Key, ProfileDelta.Accumulator> sums = new LinkedHashMap<>();

    /** For each home, the terms of the mentions that merely move. */
    private final long[] movedTerms;

    private final long maxMovedTerms;

    DeltaCombiner(Exchange exchange, Sharding sharding, long maxMovedTerms) {
      this.exchange = exchange;
      this.sharding = sharding;
      this.documents = new DocumentIndex(exchange, sharding);
      this.movedTerms = new long[sharding.shards()];
      this.maxMovedTerms = maxMovedTerms;
    }

    boolean isFull(long entity) {
      return movedTerms[sharding.shardOf(entity)] > maxMovedTerms;
    }

    void add(long entity, ProfileDelta mention, boolean textChanged) {
      NameSpelling spelling = mention.spelling();
      int terms = mention.terms().length;
      if (seen.addTo(entity, 1) < MAX_SENT_SINGLY) {
        send(entity, mention);
      } else {
        ProfileDelta.Accumulator sum =
            sums.computeIfAbsent(
                new Key(entity, spelling), key -> new ProfileDelta.Accumulator(exchange.budget()));
        terms = sum.add(mention);
      }
      if (!textChanged) {
        movedTerms[sharding.shardOf(entity)] += terms;
      }
    }

    void close() {
      sums.forEach((key, sum) -> send(key.entity, sum.total(key.spelling)));
    }

    private void send(long entity, ProfileDelta mentions) {
      ValueIndex.send(entity, mentions, sharding, exchange);
      NamePostingDelta posting = NamePostingDelta.of(entity, mentions);
      List<SearchName> names = SearchName.readings(mentions.spelling());
      long[] lists = new long[names.size()];
      for (int i = 0; i < lists.length; i++) {
        lists[i] = NamePostingList.keyOf(names.get(i), mentions.spelling().type());
        NameDelta.of(posting, names.get(i))
            .writeTo(exchange.send(MessageChannels.POSTING_DELTAS, lists[i]));
      }
      mentions.withLists(lists).writeTo(exchange.send(MessageChannels.PROFILE_DELTAS, entity));
    }
  }
}
