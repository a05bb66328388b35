package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Leads each retired id to the entity that has the {@linkplain IdShare#STRONGEST_FIRST strongest
 * part} of the mentions which the id last named, and nowhere once they are all erased. It does not
 * matter why they move.
 *
 * <p>Each of those mentions keeps the id as a {@link FormerId}, and the id's home counts them by
 * entity. So an epoch works only on the mentions that it moves, in three steps: {@link
 * ReportDeparturesStage}, an instance of this class at the homes, and {@link NoteFormerIdsStage}.
 * They run once every entity has its final id. See journal/retired-ids.md.
 */
public final class RetiredIds {
  /**
   * A retired id that leads elsewhere than before.
   *
   * @param successor the id itself if it leads nowhere
   * @param mentions how many of the id's mentions the successor has
   */
  public record Redirect(long id, long previous, long successor, long mentions) {}

  private record Report(int shard, IdShare share) {}

  private final Shard shard;
  private final Exchange exchange;
  private final Long2ObjectMap<List<Report>> departures = new Long2ObjectOpenHashMap<>();
  private final MergeSides sides;

  /** Takes the reports, and redirects the ids that were retired in earlier epochs. */
  public RetiredIds(Shard shard, Exchange exchange, Consumer<Redirect> redirected) {
    this.shard = shard;
    this.exchange = exchange;
    sides = new MergeSides(shard, exchange);
    follow(shard, exchange, redirected);
    // The reports themselves change nothing, since a pass may turn out not to be the last.
    exchange.forEach(
        MessageChannels.ERASED_MENTIONS,
        (handle, in) -> shard.delete(InferenceTables.FORMER_IDS, handle));
    exchange.forEach(
        MessageChannels.DEPARTURES,
        (id, in) ->
            departures
                .computeIfAbsent(id, (long absent) -> new ArrayList<>(1))
                .add(new Report(in.count(), IdShare.read(in))));
  }

  /** Applies {@link IdShareUpdates}. An id stays where it is unless another part is stronger. */
  static void follow(Shard shard, Exchange exchange, Consumer<Redirect> redirected) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    IdShareUpdates.apply(
        shard,
        exchange,
        (id, shares) -> {
          long previous = lookup.successor(id);
          if (previous == EntityIds.NONE) {
            return;
          }
          IdShare best = shares.isEmpty() ? IdShare.of(id, 0) : shares.get(0);
          if (shares.stream()
              .noneMatch(
                  it ->
                      it.entity() == previous && IdShare.STRONGEST_FIRST.compare(it, best) == 0)) {
            ShardLookup.redirect(id, best.entity(), shard);
            redirected.accept(new Redirect(id, previous, best.entity(), best.mentions()));
          }
        });
  }

  /**
   * Begins to follow the mentions of an id that this epoch retires. Returns the entity that has the
   * strongest part of them.
   */
  public long retire(long id) {
    List<Report> reports = departures.get(id);
    List<IdShare> shares = IdShare.sum(reports.stream().map(Report::share).toList());
    List<IdShare> absent = leftEarlier(id, shares);
    sides.end(id, absent);
    IdShare.store(shard, id, IdShare.sum(Stream.concat(shares.stream(), absent.stream()).toList()));
    IdShareUpdates updates = new IdShareUpdates(exchange);
    shares.forEach(share -> updates.addToLiveId(share.entity(), share.mentions(), SideCounts.NONE));
    updates.flush();
    reports.stream()
        .mapToLong(report -> shard.sharding().firstKey(report.shard))
        .distinct()
        .forEach(sender -> exchange.send(MessageChannels.DEPARTURES, sender).key(id));
    return shares.get(0).entity();
  }

  /** The sides of the mentions that had left the id before this epoch's departures. */
  private List<IdShare> leftEarlier(long id, List<IdShare> departed) {
    return IdShare.sum(
        Stream.concat(IdShare.load(shard, id).stream(), departed.stream().map(it -> it.times(-1)))
            .map(share -> IdShare.ofSides(share.entity(), share.sides()))
            .toList());
  }

  /** Takes an id whose mentions this epoch has all erased. */
  public void erase(long id) {
    sides.end(id, leftEarlier(id, List.of()));
  }

  /**
   * Takes an id whose mentions have changed, and that lives on.
   *
   * @param published how many mentions it had
   */
  public void survive(long id, long published) {
    SideCounts departed =
        departures.getOrDefault(id, List.of()).stream()
            .map(report -> report.share.sides())
            .reduce(SideCounts.NONE, SideCounts::plus);
    sides.update(id, published, departed);
  }

  /** What this shard adds to {@link MergeSides#CHANGED}. */
  public long changedSides() {
    return sides.changed();
  }

  /** Tells the former ids of each mention that has moved, and the id that it has left. */
  public record ReportDeparturesStage(int generation) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      IdShareUpdates updates = new IdShareUpdates(exchange);
      LongSet merged = new LongOpenHashSet();
      Set<Departure> strayed = new HashSet<>();
      Map<Departure, IdShare> shares = new LinkedHashMap<>();
      Departure.forEach(
          new ShardLookup(shard, InferenceTables.of(generation)),
          (move, handle) -> {
            IdHistory history = IdHistory.of(shard, handle);
            updates.count(history, move.from(), -1);
            updates.count(history, move.to(), 1);
            if (move.to() != EntityIds.NONE) {
              shares.merge(move, IdShare.ofMention(move.from(), history, move.to()), IdShare::plus);
              if (history.hasSide(move.from())
                  && !MergeSides.isUnderDifferent(shard, handle)
                  && strayed.add(move)) {
                MergeSides.reportStray(move, exchange);
              }
              if (!merged.contains(move.to()) && MergeSides.isUnderSame(shard, handle)) {
                merged.add(move.to());
                MergeSides.reportArrival(move.to(), exchange);
              }
            } else if (!history.isEmpty()) {
              exchange.send(MessageChannels.ERASED_MENTIONS, handle);
            }
          });
      updates.flush();
      shares.forEach(
          (move, share) ->
              share.writeTo(
                  exchange.send(MessageChannels.DEPARTURES, move.from()).varint(shard.index())));
    }
  }

  /** Gives each retired id to its mentions. */
  public record NoteFormerIdsStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      IdShareUpdates.apply(shard, exchange, (id, shares) -> {});
      LongSet retired = new LongOpenHashSet();
      exchange.forEach(MessageChannels.DEPARTURES, (first, in) -> retired.add(in.key()));
      if (retired.isEmpty()) {
        return;
      }
      Departure.forEach(
          new ShardLookup(shard, InferenceTables.of(generation)),
          (move, handle) -> {
            if (move.to() != EntityIds.NONE && retired.contains(move.from())) {
              IdHistory history = IdHistory.of(shard, handle);
              if (history.add(new FormerId(move.from(), move.to()))) {
                history.store(shard, handle);
              }
            }
          });
    }
  }
}
