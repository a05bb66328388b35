package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.FusingWorkers;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MergeSide;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Notes whom an id named before each analyst's merge that it survives, so that the id {@linkplain
 * IdShare#STRONGEST_FIRST stays with them} however the entity comes apart.
 *
 * <p>An id survives such a merge in each epoch in which a mention under a "same" comes to it from
 * another id. The notes end when the last of those mentions leaves again. An instance of this class
 * decides both at the id's home. See journal/retired-ids.md.
 */
public final class MergeSides {
  /** A counter: the entities for which {@link #note} has to run. */
  public static final String CHANGED = "merge_sides_changed";

  /** About so many of an id's own mentions stand for all, so that a small merge writes few rows. */
  private static final int SAMPLED_MENTIONS = 4096;

  /** In place of a merge's number: all merges are undone. */
  private static final long UNDONE = -1;

  private final Shard shard;
  private final Exchange exchange;
  private final LongSet merged = new LongOpenHashSet();

  /** Reads what {@link #reportArrival} has sent to this shard's ids. */
  MergeSides(Shard shard, Exchange exchange) {
    this.shard = shard;
    this.exchange = exchange;
    exchange.forEach(MessageChannels.BOUND_MENTIONS, (id, in) -> merged.add(id));
  }

  /** Whether a "same" of either kind binds the mention. */
  static boolean isUnderSame(Shard shard, long handle) {
    long[] ends = MentionConstraints.current(shard, handle);
    return ends.length > 0
        && Stream.of(ConstraintFactor.pairEnds(ends), ConstraintFactor.bindingsIn(ends))
            .flatMapToLong(Arrays::stream)
            .anyMatch(Bindings::isOfSame);
  }

  /** Tells an id that such a mention has come to it. */
  static void reportArrival(long id, Exchange exchange) {
    exchange.send(MessageChannels.BOUND_MENTIONS, id);
  }

  /** A smaller sample is part of a larger one, so an id's later merges add few notes. */
  static boolean isSampled(long handle, long mentions) {
    return mentions <= SAMPLED_MENTIONS
        || Hashes.of(handle, 0) >>> 1 < Long.MAX_VALUE / mentions * SAMPLED_MENTIONS;
  }

  /**
   * Takes an id that outlives the epoch. Returns whether its members' notes have to change.
   *
   * @param published how many mentions it had
   * @param departed the sides of those that have gone to other entities
   */
  boolean update(long id, long published, SideCounts departed) {
    if (merged.contains(id)) {
      new Request(IdShare.ofLiveId(shard, id).sides().nextMerge(), published).send(id, exchange);
      return true;
    }
    boolean undone = departed.hasJoined() && !IdShare.ofLiveId(shard, id).sides().hasJoined();
    if (undone) {
      new Request(UNDONE, 0).send(id, exchange);
    }
    return undone;
  }

  /** Follows the stage that has counted {@link #CHANGED}. A last stage is left deferred. */
  public static void note(FusingWorkers workers, int generation) {
    workers.run(new ListMergedMembersStage(generation));
    workers.run(new ListMergedPagesStage(generation));
    workers.run(new NoteSidesStage(generation));
    workers.defer(new IdShareUpdates.StoreSharesStage());
  }

  /** What the members of an entity are to note, and of how many mentions the sample is drawn. */
  private record Request(long merge, long sampleOf) {
    static Request read(ByteReader in) {
      return new Request(in.signed(), in.varint());
    }

    ByteWriter send(long key, Exchange exchange) {
      return exchange.send(MessageChannels.BOUND_MENTIONS, key).signed(merge).varint(sampleOf);
    }
  }

  private record ListMergedMembersStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (id, in) -> {
            Request request = Request.read(in);
            EntityMembers members = lookup.members(id);
            request.send(id, exchange).varint(0).longs(members.handles());
            members.pages().forEach(page -> request.send(page.id(), exchange).varint(1));
          });
    }
  }

  private record ListMergedPagesStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (key, in) -> {
            Request request = Request.read(in);
            for (long handle : in.varint() == 1 ? lookup.page(key) : in.longs()) {
              request.send(handle, exchange);
            }
          });
    }
  }

  private record NoteSidesStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      IdShareUpdates updates = new IdShareUpdates(exchange);
      exchange.forEachKey(
          MessageChannels.BOUND_MENTIONS,
          Request::read,
          (handle, requests) -> {
            long id = lookup.assignment(handle).entity();
            IdHistory history = IdHistory.of(shard, handle);
            SideCounts before = SideCounts.ofMention(id, history);
            if (change(history, id, requests.get(0), handle, lookup)) {
              history.store(shard, handle);
              updates.addToLiveId(id, 0, SideCounts.ofMention(id, history).plus(before.times(-1)));
            }
          });
      updates.flush();
    }

    private static boolean change(
        IdHistory history, long id, Request request, long handle, ShardLookup lookup) {
      if (request.merge == UNDONE) {
        return history.sides().removeIf(side -> side.id() == id);
      }
      long origin = Departure.origin(lookup, handle);
      if (origin == id) {
        return isSampled(handle, request.sampleOf) && history.add(new MergeSide(id, request.merge));
      }
      // Nothing says on which side a mention is that has come with this epoch.
      return origin != EntityIds.NONE && history.add(new MergeSide(id, MergeSide.JOINED));
    }
  }
}
