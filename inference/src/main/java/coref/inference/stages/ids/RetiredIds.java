package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Leads each retired id to the entity that has most of the mentions which the id last named, and
 * nowhere once they are all erased. It does not matter why they move.
 *
 * <p>Each of those mentions keeps the id as a {@link FormerId}, and the id's home counts them by
 * entity. So an epoch works only on the mentions that it moves, in three steps: {@link
 * ReportDeparturesStage}, an instance of this class at the homes, and {@link NoteFormerIdsStage}.
 * They run once every entity has its final id. See journal/retired-ids.md.
 */
public final class RetiredIds {
  /** So many mentions of an id on each shard stand for all of them. */
  static final int SAMPLED_MENTIONS = 1024;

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

  /** Takes the reports, and redirects the ids that were retired in earlier epochs. */
  public RetiredIds(Shard shard, Exchange exchange, Consumer<Redirect> redirected) {
    this.shard = shard;
    this.exchange = exchange;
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
          IdShare best = shares.isEmpty() ? new IdShare(id, 0, 0) : shares.get(0);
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
    IdShare.store(shard, id, shares);
    IdShareUpdates updates = new IdShareUpdates(exchange);
    shares.forEach(share -> updates.absorb(share.entity(), share.mentions()));
    updates.flush();
    reports.stream()
        .mapToLong(report -> shard.sharding().firstKey(report.shard))
        .distinct()
        .forEach(sender -> exchange.send(MessageChannels.DEPARTURES, sender).key(id));
    return shares.get(0).entity();
  }

  /** Tells the former ids of each mention that has moved, and the id that it has left. */
  public record ReportDeparturesStage(int generation) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      IdShareUpdates updates = new IdShareUpdates(exchange);
      Long2IntOpenHashMap sampled = new Long2IntOpenHashMap();
      Map<Departure, IdShare> shares = new LinkedHashMap<>();
      Departure.forEach(
          new ShardLookup(shard, InferenceTables.of(generation)),
          (move, handle) -> {
            List<FormerId> former = FormerId.of(shard, handle);
            updates.count(former, move.from(), -1);
            updates.count(former, move.to(), 1);
            if (move.to() == EntityIds.NONE) {
              if (!former.isEmpty()) {
                exchange.send(MessageChannels.ERASED_MENTIONS, handle);
              }
            } else if (sampled.addTo(move.from(), 1) < SAMPLED_MENTIONS) {
              shares.merge(move, IdShare.ofMention(move.from(), former, move.to()), IdShare::plus);
            }
          });
      updates.flush();
      shares.forEach(
          (move, share) ->
              share.writeTo(
                  exchange.send(MessageChannels.DEPARTURES, move.from()).varint(shard.index())));
    }
  }

  /** Gives the ids that were retired to the same mentions that the reports have counted. */
  public record NoteFormerIdsStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      IdShareUpdates.apply(shard, exchange, (id, shares) -> {});
      Long2IntOpenHashMap sampled = new Long2IntOpenHashMap();
      exchange.forEach(MessageChannels.DEPARTURES, (first, in) -> sampled.put(in.key(), 0));
      if (sampled.isEmpty()) {
        return;
      }
      Departure.forEach(
          new ShardLookup(shard, InferenceTables.of(generation)),
          (move, handle) -> {
            if (move.to() != EntityIds.NONE
                && sampled.containsKey(move.from())
                && sampled.addTo(move.from(), 1) < SAMPLED_MENTIONS) {
              new FormerId(move.from(), move.to()).addTo(shard, handle);
            }
          });
    }
  }
}
