package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.query.index.NamePostingList.NameDelta;
import coref.query.names.NameSpelling;
import coref.query.names.NameSpellings;
import coref.query.names.SearchName;
import coref.query.postings.AttributeKeyIndex;
import coref.query.postings.Posting;
import coref.query.sources.SourceCount;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The query index's first stage. Each changed mention is reported to the entity that it left and
 * the one that it joined, and to the shards of its name and of its values. A text that comes or
 * goes is also sent to the {@link DocumentIndex}.
 *
 * <p>One event can move any number of old mentions, as when a very large entity takes another id,
 * and no smaller pass makes those fewer. So a home is sent only so many values of mentions that
 * merely move. Likewise any number of mentions may have one name or value, so its list is sent only
 * so many postings. The other mentions wait in {@link IndexTables#POSTPONED_MENTIONS} for a further
 * pass, which runs only the stages of the query index. See journal/a-faster-load.md.
 *
 * @param movableBytes about how much of those values all shards together send to one
 */
record EmitIndexDeltasStage(
    ResolutionState resolution, long epoch, PassPosition pass, long movableBytes) implements Stage {
  /** Bounds what one pass writes for mentions that share their few values. */
  private static final int MAX_RESUMED = 1 << 17;

  /**
   * A list may be sent one posting for so many of the movable bytes. Its task then needs about a
   * third of its budget for that list.
   */
  private static final int MOVABLE_BYTES_PER_POSTING = 8;

  /** The least that a shard may send to one list, however many shards there are. */
  private static final int MIN_POSTINGS = 64;

  /** The row of a postponed mention that the index does not have at all. */
  private static final byte[] NOT_INDEXED = {};

  @Override
  public Channels channels() {
    Channels deltas =
        new Channels()
            .sends(ProfileDelta.CHANNEL, NameDelta.CHANNEL, ValueIndex.DELTAS, DocumentIndex.DELTAS)
            .sends(SourceCount.DELTAS);
    return pass == PassPosition.ONLY ? deltas.sends(ChangeHistory.FLOWS) : deltas;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, resolution);
    ChangeHistory.MentionFlows flows = new ChangeHistory.MentionFlows();
    MentionErasures erasures = new MentionErasures(shard, epoch);
    SourceCount.Sender sources = new SourceCount.Sender(lookup, exchange);
    long share = movableBytes / shard.sharding().shards();
    DeltaCombiner combiner =
        new DeltaCombiner(
            exchange,
            shard.sharding(),
            share / Summary.BYTES_PER_VALUE,
            Math.max(MIN_POSTINGS, share / MOVABLE_BYTES_PER_POSTING));
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          emit(
              shard,
              lookup,
              handle,
              MentionChange.fromRow(row),
              flows,
              erasures,
              sources,
              combiner);
          return true;
        });
    erasures.addWithdrawn();
    erasures.save(counters);
    sources.flush();
    resume(shard, lookup, combiner, counters);
    combiner.close();
    combiner.keys.save(shard);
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
      SourceCount.Sender sources,
      DeltaCombiner combiner) {
    Assignment now = lookup.assignment(handle);
    Mention mention = null;
    long indexed = EntityIds.NONE;
    if (change.before() == null) {
      mention = lookup.effectiveMention(handle);
      combiner.documents.send(handle, null, mention);
      sources.add(handle, mention, 1);
    } else {
      long from = change.before().entity();
      byte[] postponed = shard.get(IndexTables.POSTPONED_MENTIONS, handle);
      indexed = postponed == null ? from : indexedEntity(postponed);
      if (postponed != null) {
        shard.delete(IndexTables.POSTPONED_MENTIONS, handle);
      }
      if (change.replaced() != null) {
        mention = now == null ? null : lookup.effectiveMention(handle);
        combiner.documents.send(handle, change.replaced(), mention);
        if (indexed != EntityIds.NONE) {
          combiner.add(indexed, ProfileDelta.removing(change.replaced()), true);
          indexed = EntityIds.NONE;
        }
      }
      if (now == null) { // It was erased.
        erasures.add(handle, from);
        sources.add(handle, change.replaced(), -1);
        return;
      }
      flows.add(from, now.entity());
    }
    boolean done =
        mention != null
            ? add(IndexedMention.of(handle, mention, lookup), now.entity(), combiner)
            : reindex(lookup, handle, indexed, now.entity(), combiner);
    if (!done) {
      shard.put(
          IndexTables.POSTPONED_MENTIONS,
          handle,
          indexed == EntityIds.NONE ? NOT_INDEXED : new ByteWriter().key(indexed).toBytes());
    }
  }

  /** The entity under which the index has a postponed mention, or {@link EntityIds#NONE}. */
  private static long indexedEntity(byte[] row) {
    return row.length == 0 ? EntityIds.NONE : new ByteReader(row).key();
  }

  private static void resume(
      Shard shard, ShardLookup lookup, DeltaCombiner combiner, Counters counters) {
    LongList resumed = new LongArrayList();
    shard.scan(
        IndexTables.POSTPONED_MENTIONS,
        (handle, row) -> {
          long from = indexedEntity(row);
          long to = lookup.assignment(handle).entity();
          if (resumed.size() < MAX_RESUMED && reindex(lookup, handle, from, to, combiner)) {
            return resumed.add(handle);
          }
          counters.add(QueryIndex.BEHIND, 1);
          return false;
        });
    resumed.forEach((long handle) -> shard.delete(IndexTables.POSTPONED_MENTIONS, handle));
  }

  /**
   * Brings a stored mention from where the index has it, which may be {@link EntityIds#NONE}, to
   * its entity. Returns whether there was room for that.
   */
  private static boolean reindex(
      ShardLookup lookup, long handle, long indexed, long entity, DeltaCombiner combiner) {
    return indexed == EntityIds.NONE
        ? add(IndexedMention.of(lookup.effectiveMention(handle)), entity, combiner)
        : indexed == entity || move(lookup, handle, indexed, entity, combiner);
  }

  /** Returns whether its lists had room for it. */
  private static boolean add(IndexedMention added, long to, DeltaCombiner combiner) {
    combiner.keys.note(added.attributeKeys());
    if (combiner.hasFullList(to, added.delta())) {
      return false;
    }
    combiner.add(to, added.delta(), added::readings, true);
    return true;
  }

  /** Returns whether both homes and its lists had room for it. */
  private static boolean move(
      ShardLookup lookup, long handle, long from, long to, DeltaCombiner combiner) {
    if (combiner.isFull(from) || combiner.isFull(to)) {
      return false;
    }
    Mention mention = lookup.effectiveMention(handle);
    ProfileDelta added = ProfileDelta.adding(mention);
    if (combiner.hasFullList(from, added) || combiner.hasFullList(to, added)) {
      return false;
    }
    combiner.add(from, ProfileDelta.removing(mention), false);
    combiner.add(to, added, false);
    return true;
  }

  /**
   * Sends an entity's first few mentions at once, and adds up the rest. So a huge entity's home
   * gets a few messages from each shard, however many of its mentions change.
   */
  static final class DeltaCombiner {
    private static final int MAX_SENT_SINGLY = 8;

    private record Key(long entity, List<NameSpelling> names) {}

    private final Exchange exchange;
    private final Sharding sharding;
    private final DocumentIndex documents;
    private final AttributeKeyIndex keys = new AttributeKeyIndex();
    private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    private final Map<Key, ProfileDelta.Accumulator> sums = new LinkedHashMap<>();

    /** For each home, the terms of the mentions that merely move. */
    private final long[] movedTerms;

    private final long maxMovedTerms;

    /** The postings that were sent to the lists of each bucket. */
    private final int[] postings = new int[Sharding.BUCKETS];

    private final long maxPostings;
    private boolean anyListIsFull;

    DeltaCombiner(Exchange exchange, Sharding sharding, long maxMovedTerms, long maxPostings) {
      this.maxPostings = maxPostings;
      this.exchange = exchange;
      this.sharding = sharding;
      this.documents = new DocumentIndex(exchange, sharding);
      this.movedTerms = new long[sharding.shards()];
      this.maxMovedTerms = maxMovedTerms;
    }

    boolean isFull(long entity) {
      return movedTerms[sharding.shardOf(entity)] > maxMovedTerms;
    }

    /** Whether the list of the mention's name, or of one of its values, may be sent no more. */
    boolean hasFullList(long entity, ProfileDelta mention) {
      if (!anyListIsFull) {
        return false;
      }
      LongList lists = new LongArrayList();
      mention.names().forEach(name -> lists.addAll(LongList.of(NamePostingList.keysOf(name))));
      ValueIndex.forEachChange(entity, mention, sharding, (change, list) -> lists.add(list));
      return lists.longStream().anyMatch(list -> postings[Sharding.bucketOf(list)] >= maxPostings);
    }

    private <T> void sendPosting(Channel<T> channel, long list, T posting) {
      anyListIsFull |= ++postings[Sharding.bucketOf(list)] >= maxPostings;
      exchange.send(channel, list, posting);
    }

    void add(long entity, ProfileDelta mention, boolean textChanged) {
      add(entity, mention, () -> IndexedMention.readingsOf(mention), textChanged);
    }

    private void add(
        long entity,
        ProfileDelta mention,
        Supplier<List<List<SearchName>>> readings,
        boolean textChanged) {
      int terms = mention.terms().length;
      if (seen.addTo(entity, 1) < MAX_SENT_SINGLY) {
        send(entity, mention, readings.get());
      } else {
        ProfileDelta.Accumulator sum =
            sums.computeIfAbsent(
                new Key(entity, mention.names()),
                key -> new ProfileDelta.Accumulator(exchange.budget()));
        terms = sum.add(mention);
      }
      if (!textChanged) {
        movedTerms[sharding.shardOf(entity)] += terms;
      }
    }

    void close() {
      sums.forEach(
          (key, sum) -> {
            ProfileDelta total = sum.total(key.names);
            send(key.entity, total, IndexedMention.readingsOf(total));
          });
    }

    private void send(long entity, ProfileDelta mentions, List<List<SearchName>> readings) {
      ValueIndex.forEachChange(
          entity,
          mentions,
          sharding,
          (change, list) -> sendPosting(ValueIndex.DELTAS, list, change));
      Posting posting = new Posting(entity, mentions.mentions());
      LongList lists = new LongArrayList(1);
      for (List<SearchName> ofSpelling : readings) {
        for (SearchName name : ofSpelling) {
          long list = NamePostingList.keyOf(name, mentions.spelling().type());
          if (!lists.contains(list)) {
            lists.add(list);
            sendPosting(NameDelta.CHANNEL, list, NameDelta.of(posting, name));
          }
        }
      }
      exchange.send(
          ProfileDelta.CHANNEL,
          entity,
          mentions.withNameTag(NameSpellings.tagOf(lists.getLong(0))));
    }
  }
}
