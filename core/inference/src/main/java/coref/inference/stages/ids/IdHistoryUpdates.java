package coref.inference.stages.ids;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.plan.Plan;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IdHistory.Share;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import java.util.List;
import java.util.NavigableMap;

/**
 * Adds an epoch's snapshot to each {@link IdHistory} that it changes, and redirects the retired ids
 * by the {@link IdRule}.
 *
 * <p>It runs once {@link SettleIds} has given every entity its id, in three steps that join the
 * stages of the query index: {@link ReportMovesStage}, an instance of this class at the ids' homes,
 * and {@link NoteFormerIdsStage}.
 */
public final class IdHistoryUpdates {
  /** What a stage that makes an instance has to declare. */
  public static final Channels CHANNELS =
      new Channels()
          .reads(ShareMove.CHANNEL, MoveReports.ArrivalCounts.CHANNEL)
          .sends(Alias.CHANNEL);

  /**
   * What an id opened in the last snapshot, and opens now. A live id opens itself.
   *
   * @param before null for a new id
   */
  public record Outcome(Redirect before, Redirect after, IdHistory history) {}

  /** Tells an entity how many of its mentions a retired id has named. */
  record Alias(long id, long named) {
    static final Channel<Alias> CHANNEL =
        Channel.of(
            "id_aliases",
            (it, out) -> out.key(it.id).varint(it.named),
            in -> new Alias(in.key(), in.varint()));
  }

  private final Shard shard;
  private final Exchange exchange;
  private final long epoch;
  private final NavigableMap<Long, MoveReports> reports;

  public IdHistoryUpdates(Shard shard, Exchange exchange, long epoch) {
    this.shard = shard;
    this.exchange = exchange;
    this.epoch = epoch;
    reports = MoveReports.receive(exchange);
  }

  /** The ids that have to be updated, and have not been yet. */
  public List<Long> remaining() {
    return List.copyOf(reports.keySet());
  }

  /** Takes an id of this shard once, with how many mentions it had and has. */
  public Outcome update(long id, long before, long now) {
    MoveReports reported = reports.remove(id);
    Redirect itself = Redirect.to(id);
    if (reported == null && before == now) {
      return new Outcome(itself, itself, null);
    }
    IdHistory history = IdHistory.of(shard, id).orUnchanged(before, epoch - 1);
    if (history.views().isEmpty()) {
      // After a salvage, a mention may name an id that has no history.
      return now > 0 ? new Outcome(null, itself, history) : new Outcome(itself, itself, history);
    }
    Redirect previous = before > 0 ? itself : IdRule.opens(history);
    advance(history, reported == null ? new MoveReports() : reported, before, now);
    history.store(shard);
    Redirect next = now > 0 ? itself : IdRule.opens(history);
    if (now == 0) {
      next.store(shard, id);
    }
    if (previous.successor() != next.successor()) {
      sendAlias(id, previous, 0, exchange);
    }
    if (now == 0) {
      sendAlias(id, next, history.named(next.successor()), exchange);
    }
    return new Outcome(previous, next, history);
  }

  private void advance(IdHistory history, MoveReports reported, long before, long now) {
    if (!reported.moves.isEmpty()) {
      IdRule.apply(history, reported.moves);
    }
    long departed = reported.departed();
    long came = now - before + departed;
    if (came + departed > 0) {
      history.addSnapshot(epoch, now, came + departed);
      int first = history.firstViewFrom(epoch);
      history.add(
          new Share(history.id(), first, IdHistory.OPEN, Role.FIRST), came - reported.returned);
      history.add(new Share(history.id(), first, IdHistory.OPEN, Role.REPEATED), reported.returned);
    }
  }

  /** Tells the entity that a retired id opens how many of its mentions that id has named. */
  static void sendAlias(long id, Redirect redirect, long named, Exchange exchange) {
    if (redirect.successor() != EntityIds.NONE && redirect.successor() != id) {
      exchange.send(Alias.CHANNEL, redirect.successor(), new Alias(id, named));
    }
  }

  static void storeAliases(Shard shard, Exchange exchange) {
    exchange.forEachKey(
        Alias.CHANNEL,
        (entity, aliases) -> {
          IdHistory history = IdHistory.of(shard, entity);
          aliases.forEach(alias -> history.setAlias(alias.id, alias.named));
          history.store(shard);
        });
  }

  /** After a {@link ReportMovesStage} in a pass that is not the last, which reports again. */
  public static <S> Plan<S> discardReports() {
    return Plan.discard(ShareMove.CHANNEL, MoveReports.ArrivalCounts.CHANNEL);
  }

  /** Changes no row, since the pass may turn out not to be the last. */
  public record ReportMovesStage(int generation) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(ShareMove.CHANNEL, MoveReports.ArrivalCounts.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      MoveReports.send(new ShardLookup(shard, InferenceTables.of(generation)), exchange);
    }
  }

  /** In a pass that is not the last: the next one no longer has the bodies that were replaced. */
  public record NoteCorrectionsStage(int generation) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      PartyChanges parties =
          new PartyChanges(new ShardLookup(shard, InferenceTables.of(generation)));
      shard.scan(
          InferenceTables.CHANGES,
          (handle, row) -> {
            MentionChange change = MentionChange.fromRow(row);
            if (change.replaced() != null) {
              FormerIds ids = FormerIds.of(shard, handle);
              long party = parties.correctedFrom(handle, ids, change.replaced());
              if (party != FormerId.UNCORRECTED) {
                new FormerIds(ids.since(), party, ids.periods()).store(shard, handle);
              }
            }
            return true;
          });
    }
  }

  /** Notes in each changed mention's row which id it has left, and since when it has its id. */
  public record NoteFormerIdsStage(int generation, long epoch) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Alias.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      storeAliases(shard, exchange);
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      byte[] added = new FormerIds(epoch, List.of()).toRow();
      MentionMove.forEach(
          lookup,
          handle -> {
            // The first epoch's mentions need no row.
            if (epoch > 1 && lookup.assignment(handle) != null) {
              shard.put(InferenceTables.FORMER_IDS, handle, added);
            } else if (shard.get(InferenceTables.FORMER_IDS, handle) != null) {
              shard.delete(InferenceTables.FORMER_IDS, handle);
            }
          },
          move -> {
            FormerIds after = move.after(epoch);
            if (!after.equals(move.before())) {
              after.store(shard, move.handle());
            }
          });
    }
  }
}
