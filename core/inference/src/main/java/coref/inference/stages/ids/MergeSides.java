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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Notes whom an id named before each analyst's merge that it survives, so that the id {@linkplain
 * IdShare#STRONGEST_FIRST stays with them} however the entity comes apart.
 *
 * <p>An id survives such a merge in each epoch in which a mention under a "same" comes to it from
 * another id. The notes end when the last mention that the merges brought leaves again. Those of
 * absent mentions last if a "different" has removed them, but end early if they outweigh the rest,
 * or the id is retired. An instance of this class decides that at the id's home. See
 * journal/retired-ids.md.
 */
public final class MergeSides {
  /** A counter: the entities for which {@link #note} has to run. */
  public static final String CHANGED = "merge_sides_changed";

  /** About so many of an id's own mentions stand for all, so that a small merge writes few rows. */
  private static final int SAMPLED_MENTIONS = 4096;

  /** In place of a merge's number: the notes end. */
  private static final long END = -1;

  private final Shard shard;
  private final Exchange exchange;
  private final LongSet merged = new LongOpenHashSet();
  private final Set<Departure> strayed = new HashSet<>();
  private long requests;

  /** Reads what {@link #reportArrival} and {@link #reportStray} have sent to this shard's ids. */
  MergeSides(Shard shard, Exchange exchange) {
    this.shard = shard;
    this.exchange = exchange;
    exchange.forEach(
        MessageChannels.BOUND_MENTIONS,
        (id, in) -> {
          long to = in.signed();
          if (to == id) {
            merged.add(id);
          } else {
            strayed.add(new Departure(id, to));
          }
        });
  }

  /** Whether a "same" of either kind binds the mention. */
  static boolean isUnderSame(Shard shard, long handle) {
    return endsOf(shard, handle).anyMatch(Bindings::isOfSame);
  }

  static boolean isUnderDifferent(Shard shard, long handle) {
    return endsOf(shard, handle).anyMatch(end -> !Bindings.isOfSame(end));
  }

  private static LongStream endsOf(Shard shard, long handle) {
    long[] ends = MentionConstraints.current(shard, handle);
    return ends.length == 0
        ? LongStream.empty()
        : Stream.of(ConstraintFactor.pairEnds(ends), ConstraintFactor.bindingsIn(ends))
            .flatMapToLong(Arrays::stream);
  }

  /** Tells an id that a mention under a "same" has come to it. */
  static void reportArrival(long id, Exchange exchange) {
    exchange.send(MessageChannels.BOUND_MENTIONS, id).signed(id);
  }

  /** Tells an id that a mention with a side has left, and that no "different" made it. */
  static void reportStray(Departure move, Exchange exchange) {
    exchange.send(MessageChannels.BOUND_MENTIONS, move.from()).signed(move.to());
  }

  /** A smaller sample is part of a larger one, so an id's later merges add few notes. */
  static boolean isSampled(long handle, long mentions) {
    return mentions <= SAMPLED_MENTIONS
        || Hashes.of(handle, 0) >>> 1 < Long.MAX_VALUE / mentions * SAMPLED_MENTIONS;
  }

  /**
   * Takes an id that outlives the epoch.
   *
   * @param published how many mentions it had
   * @param departed the sides of those that have gone to other entities
   */
  void update(long id, long published, SideCounts departed) {
    List<IdShare> shares = IdShare.load(shard, id);
    List<IdShare> absent = shares.stream().filter(share -> share.entity() != id).toList();
    SideCounts all = sidesOf(shares);
    SideCounts present = all.plus(sidesOf(absent).times(-1));
    if (merged.contains(id)) {
      request(new Request(id, all.nextMerge(), published), id);
    } else if (departed.hasJoined() && !present.hasJoined()) {
      end(id, shares);
      return;
    }
    // Or else a merge with the absent ones would give them the id when it is undone.
    if (SideCounts.OWN_SIDE_FIRST.compare(sidesOf(absent), present) < 0) {
      end(id, absent);
    } else {
      end(
          id,
          absent.stream().filter(it -> strayed.contains(new Departure(id, it.entity()))).toList());
    }
  }

  private static SideCounts sidesOf(List<IdShare> shares) {
    return shares.stream().map(IdShare::sides).reduce(SideCounts.NONE, SideCounts::plus);
  }

  /** Ends the notes that these shares of the id count. */
  void end(long id, List<IdShare> shares) {
    shares.stream()
        .filter(share -> !share.sides().isEmpty())
        .forEach(share -> request(new Request(id, END, 0), share.entity()));
  }

  private void request(Request request, long entity) {
    request.send(entity, exchange);
    requests++;
  }

  /** What this shard adds to {@link #CHANGED}. */
  long changed() {
    return requests;
  }

  /** Follows the stage that has counted {@link #CHANGED}. A last stage is left deferred. */
  public static void note(FusingWorkers workers, int generation) {
    workers.run(new ListMergedMembersStage(generation));
    workers.run(new ListMergedPagesStage(generation));
    workers.run(new NoteSidesStage(generation));
    workers.defer(new IdShareUpdates.StoreSharesStage());
  }

  /** What the members of an entity are to note of an id, and the size that is sampled. */
  private record Request(long id, long merge, long sampleOf) {
    static Request read(ByteReader in) {
      return new Request(in.key(), in.signed(), in.varint());
    }

    ByteWriter send(long key, Exchange exchange) {
      return exchange
          .send(MessageChannels.BOUND_MENTIONS, key)
          .key(id)
          .signed(merge)
          .varint(sampleOf);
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
            long entity = lookup.assignment(handle).entity();
            IdHistory history = IdHistory.of(shard, handle);
            for (Request request : requests) {
              SideCounts before = SideCounts.ofMention(request.id, history);
              if (change(history, request, handle, lookup)) {
                history.store(shard, handle);
                SideCounts after = SideCounts.ofMention(request.id, history);
                updates.add(request.id, IdShare.ofSides(entity, after.plus(before.times(-1))));
              }
            }
          });
      updates.flush();
    }

    private static boolean change(
        IdHistory history, Request request, long handle, ShardLookup lookup) {
      long id = request.id;
      if (request.merge == END) {
        return history.endSides(id);
      }
      long origin = Departure.origin(lookup, handle);
      if (origin == id) {
        return isSampled(handle, request.sampleOf) && history.add(new MergeSide(id, request.merge));
      }
      // Nothing says on which side a mention is that has come with this epoch.
      return origin != EntityIds.NONE
          && !history.hasSide(id)
          && history.add(new MergeSide(id, MergeSide.JOINED));
    }
  }
}
