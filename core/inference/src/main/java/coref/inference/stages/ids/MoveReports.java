package coref.inference.stages.ids;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.ShardLookup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one id's home hears of the published mentions that an epoch has changed. */
final class MoveReports {
  /** A sender sums up so many different messages before it sends them. */
  static final int MAX_COMBINED = 1 << 12;

  /** Of the mentions that the id has ever named. */
  final List<ShareMove> moves = new ArrayList<>(0);

  /** How many mentions have come to the entity from others, and name the same party as before. */
  long arrived;

  /** How many of the mentions that have come to the entity its id had named before. */
  long returned;

  /** One shard's part of an entity's {@link #arrived} and {@link #returned}. */
  record ArrivalCounts(long arrived, long returned) {
    static final Channel<ArrivalCounts> CHANNEL =
        Channel.of(
            "arrivals",
            (it, out) -> out.varint(it.arrived).varint(it.returned),
            in -> new ArrivalCounts(in.varint(), in.varint()));
  }

  private record Addressed(long id, ShareMove move) {}

  private record Arrival(long entity, boolean published, boolean returned) {}

  /** How many of the last snapshot's mentions have left the id, or name another party. */
  long departed() {
    long departed = 0;
    for (ShareMove move : moves) {
      departed += move.endsNow() ? move.mentions() : 0;
    }
    return departed;
  }

  /** Reports on a shard's mentions, and changes no row. Returns whether there was any to report. */
  static boolean send(ShardLookup shard, Exchange exchange) {
    Sender sender = new Sender(exchange);
    MentionMove.forEach(shard, added -> {}, sender::add);
    sender.flush();
    return sender.any;
  }

  static NavigableMap<Long, MoveReports> receive(Exchange exchange) {
    NavigableMap<Long, MoveReports> byId = new TreeMap<>();
    exchange.forEach(
        ShareMove.CHANNEL,
        (id, move) -> byId.computeIfAbsent(id, absent -> new MoveReports()).moves.add(move));
    exchange.forEach(
        ArrivalCounts.CHANNEL,
        (id, counts) -> byId.computeIfAbsent(id, absent -> new MoveReports()).addArrivals(counts));
    return byId;
  }

  private void addArrivals(ArrivalCounts counts) {
    arrived += counts.arrived;
    returned += counts.returned;
  }

  private static final class Sender {
    private final Exchange exchange;
    private final Map<Addressed, Long> moves = new LinkedHashMap<>();
    private final Map<Arrival, Long> arrivals = new LinkedHashMap<>();
    private boolean any;

    Sender(Exchange exchange) {
      this.exchange = exchange;
    }

    void add(MentionMove mention) {
      if (!mention.endsPeriod()) {
        return;
      }
      any = true;
      boolean erased = mention.to() == EntityIds.NONE;
      List<FormerId> periods = mention.periodsAfter();
      List<Role> before = MentionMove.rolesOf(mention.periodsBefore());
      List<Role> after = MentionMove.rolesOf(periods);
      boolean returned = false;
      for (int i = 0; i < periods.size(); i++) {
        FormerId period = periods.get(i);
        Role was = before.get(i);
        Role is = erased ? Role.GONE : after.get(i);
        if (was != Role.GONE || is != Role.GONE) {
          ShareMove move =
              new ShareMove(
                  period.since(), period.until(), was, mention.from(), is, mention.to(), 1);
          moves.merge(new Addressed(period.id(), move), 1L, Long::sum);
        }
        returned |= is != Role.GONE && period.id() == mention.to();
      }
      if (!erased) {
        arrivals.merge(new Arrival(mention.to(), !mention.isCorrected(), returned), 1L, Long::sum);
      }
      if (moves.size() + arrivals.size() >= MAX_COMBINED) {
        flush();
      }
    }

    void flush() {
      moves.forEach((it, count) -> exchange.send(ShareMove.CHANNEL, it.id, it.move.times(count)));
      arrivals.forEach(
          (it, count) ->
              exchange.send(
                  ArrivalCounts.CHANNEL,
                  it.entity,
                  new ArrivalCounts(it.published ? count : 0, it.returned ? count : 0)));
      moves.clear();
      arrivals.clear();
    }
  }
}
