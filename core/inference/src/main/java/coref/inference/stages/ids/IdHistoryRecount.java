package coref.inference.stages.ids;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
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
import coref.inference.schema.FormerIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IdHistory.Share;
import coref.inference.schema.IdHistory.View;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Makes each {@link IdHistory} anew from the mentions' former ids, in an upgrade or a salvage. */
public final class IdHistoryRecount {
  /** The ids that some mention has left. */
  private static final Channel<Void> LEFT_IDS = Channel.ofKeys("left_ids");

  /** In place of the epoch after which the log of mentions is whole. */
  static final long NO_LOG = BucketLog.WITHIN_BUCKET;

  private IdHistoryRecount() {}

  /** Mentions that an id named in one period, and the entity that they count for. */
  private record Period(long id, long since, long until, Role role, long entity) {}

  /**
   * Before the repair of a record: a damaged shard may have lost that an id is retired. It is taken
   * to be if any mention has left it and its entity has no row, until the repair confirms a member.
   */
  public static void markRetired(Workers workers, int generation, Set<Integer> damaged) {
    workers.run(new SendFormerIdsStage(damaged));
    workers.run(new MarkRetiredStage(generation));
  }

  /**
   * Also redirects the retired ids. One that has lost all of its mentions leads nowhere, and one
   * that never had a history keeps its redirect.
   */
  public static void run(Workers workers, int generation) {
    run(workers, generation, NO_LOG);
  }

  /** Also counts the ids that erased mentions have left after that epoch, as the log tells. */
  static void run(Workers workers, int generation, long loggedSince) {
    run(workers, generation, loggedSince, /* afterLoss= */ false);
  }

  /** The same when former ids may be lost: an id whose redirect is ambiguous stays so. */
  public static void afterLoss(Workers workers, int generation) {
    run(workers, generation, NO_LOG, /* afterLoss= */ true);
  }

  private static void run(Workers workers, int generation, long loggedSince, boolean afterLoss) {
    workers.run(new SendPeriodsStage(generation, loggedSince));
    workers.run(new CountPeriodsStage(afterLoss));
    workers.run(new StoreAliasesStage());
  }

  private record SendFormerIdsStage(Set<Integer> damaged) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(LEFT_IDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.FORMER_IDS,
          (handle, row) -> {
            for (FormerId former : FormerIds.fromRow(row).periods()) {
              if (FormerId.isDated(former.until())
                  && damaged.contains(shard.sharding().shardOf(former.id()))) {
                exchange.send(LEFT_IDS, former.id());
              }
            }
            return true;
          });
    }
  }

  private record MarkRetiredStage(int generation) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(LEFT_IDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          LEFT_IDS,
          (id, none) -> {
            if (shard.get(InferenceTables.REDIRECTS, id) == null
                && shard.get(InferenceTables.of(generation).entities(), id) == null) {
              Redirect.NOWHERE.store(shard, id);
            }
          });
    }
  }

  private record SendPeriodsStage(int generation, long loggedSince) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(Counted.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      Map<Period, Long> sums = new LinkedHashMap<>();
      shard.scan(
          InferenceTables.ID_HISTORIES,
          (id, row) -> {
            requestCount(id, exchange);
            return true;
          });
      MentionLog.scan(
          shard,
          new KeyRange(
              shard.sharding().firstKey(shard.index()), shard.sharding().lastKey(shard.index())),
          loggedSince,
          BucketLog.WITHIN_BUCKET,
          entry -> {
            if (entry.was() != EntityIds.NONE && lookup.isErased(entry.handle())) {
              requestCount(entry.was(), exchange);
            }
          });
      shard.scan(
          lookup.tables().assignments(),
          (handle, row) -> {
            add(FormerIds.of(shard, handle), Assignment.fromRow(row).entity(), sums);
            if (sums.size() >= MoveReports.MAX_COMBINED) {
              flush(sums, exchange);
            }
            return true;
          });
      flush(sums, exchange);
      LongList orphans = new LongArrayList();
      shard.scan(
          InferenceTables.FORMER_IDS,
          (handle, row) -> lookup.assignment(handle) != null || orphans.add(handle));
      orphans.forEach(handle -> shard.delete(InferenceTables.FORMER_IDS, handle));
    }

    /** Has the id counted even if no mention is left to report it. */
    private static void requestCount(long id, Exchange exchange) {
      send(new Period(id, 0, 0, Role.GONE, EntityIds.NONE), 0, exchange);
    }

    private static void add(FormerIds ids, long entity, Map<Period, Long> sums) {
      List<FormerId> periods = ids.plus(new FormerId(entity, ids.since(), ShareMove.NOW)).periods();
      List<Role> roles = MentionMove.rolesOf(periods);
      for (int i = 0; i < periods.size(); i++) {
        FormerId it = periods.get(i);
        if (!it.isCorrected()) {
          sums.merge(
              new Period(it.id(), it.since(), it.until(), roles.get(i), entity), 1L, Long::sum);
        }
      }
    }

    private static void flush(Map<Period, Long> sums, Exchange exchange) {
      sums.forEach((period, mentions) -> send(period, mentions, exchange));
      sums.clear();
    }

    private static void send(Period period, long mentions, Exchange exchange) {
      exchange.send(
          Counted.CHANNEL,
          period.id,
          new Counted(mentions, period.since, period.role, period.until, period.entity));
    }
  }

  private record Counted(long mentions, long since, Role role, long until, long entity) {
    static final Channel<Counted> CHANNEL =
        Channel.of("id_periods", Counted::writeTo, Counted::read);

    @SuppressWarnings("EnumOrdinal") // The message is never stored.
    private void writeTo(ByteWriter out) {
      out.varint(mentions).signed(since).varint(role.ordinal()).varint(isOpen() ? 0 : 1);
      if (!isOpen()) { // Else the entity is the id, as it nearly always is.
        out.signed(until).signed(entity);
      }
    }

    private static Counted read(ByteReader in) {
      long mentions = in.varint();
      long since = in.signed();
      Role role = Role.values()[in.count()];
      return in.count() == 0
          ? new Counted(mentions, since, role, ShareMove.NOW, EntityIds.NONE)
          : new Counted(mentions, since, role, in.signed(), in.signed());
    }

    boolean isOpen() {
      return until == ShareMove.NOW;
    }
  }

  private record CountPeriodsStage(boolean afterLoss) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(Counted.CHANNEL).sends(IdHistoryUpdates.Alias.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          Counted.CHANNEL,
          (id, reported) -> {
            List<Counted> periods = new ArrayList<>(reported);
            boolean hadRow = periods.removeIf(it -> it.mentions == 0);
            if (hadRow) {
              addGone(IdHistory.of(shard, id), periods);
            }
            boolean isRetired = periods.stream().noneMatch(Counted::isOpen);
            if (afterLoss && isRetired) {
              addDoubt(id, Redirect.of(shard, id), periods);
            }
            IdHistory history = historyOf(id, periods);
            if (isRetired) {
              Redirect redirect = IdRule.opens(history);
              redirect.store(shard, id);
              IdHistoryUpdates.sendAlias(
                  id, redirect, history.named(redirect.successor()), exchange);
            }
            if (history.views().size() > 1 || history.shares().size() > 1) {
              history.store(shard);
            } else if (hadRow) {
              shard.delete(InferenceTables.ID_HISTORIES, id);
            }
          });
    }

    /** Adds an unknown snapshot, of which no entity has half. Later counts keep it. */
    private static void addDoubt(long id, Redirect stored, List<Counted> periods) {
      boolean isInDoubt = stored != null && stored.isAmbiguous();
      if (isInDoubt && IdRule.opens(historyOf(id, periods)).successor() != EntityIds.NONE) {
        FormerId unknown = FormerId.inferred(id, 0);
        periods.add(new Counted(1, unknown.since(), Role.GONE, unknown.until(), EntityIds.NONE));
      }
    }

    /** Only the id's own row knows of the mentions that were erased or corrected. */
    private static void addGone(IdHistory old, List<Counted> periods) {
      List<View> views = old.views();
      // The first view is dated by its last epoch, and the mentions know its first.
      long birth = periods.stream().mapToLong(Counted::since).min().orElse(Long.MAX_VALUE);
      old.shares()
          .forEach(
              (share, mentions) -> {
                if (share.role() == Role.GONE && share.first() < share.end()) {
                  long since = views.get(share.first()).start();
                  periods.add(
                      new Counted(
                          mentions,
                          share.first() == 0 ? Math.min(birth, since) : since,
                          Role.GONE,
                          views.get(share.end()).start(),
                          share.entity()));
                }
              });
    }

    private static IdHistory historyOf(long id, List<Counted> periods) {
      Map<Long, Long> growth = new TreeMap<>();
      Map<Long, Long> changes = new TreeMap<>();
      for (Counted period : periods) {
        growth.merge(period.since, period.mentions, Long::sum);
        changes.merge(period.since, period.mentions, Long::sum);
        if (!period.isOpen()) {
          growth.merge(period.until, -period.mentions, Long::sum);
          changes.merge(period.until, period.mentions, Long::sum);
        }
      }
      IdHistory history = new IdHistory(id);
      long size = 0;
      for (Map.Entry<Long, Long> step : growth.entrySet()) {
        size += step.getValue();
        history.addSnapshot(step.getKey(), size, changes.get(step.getKey()));
      }
      for (Counted period : periods) {
        int first = history.firstViewFrom(period.since);
        history.add(
            period.isOpen()
                ? new Share(id, first, IdHistory.OPEN, period.role)
                : new Share(period.entity, first, history.viewAt(period.until), period.role),
            period.mentions);
      }
      IdRule.apply(history, List.of()); // The neighbours of a mention that is gone may be lost.
      return history;
    }
  }

  private record StoreAliasesStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(IdHistoryUpdates.Alias.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      IdHistoryUpdates.storeAliases(shard, exchange);
    }
  }
}
