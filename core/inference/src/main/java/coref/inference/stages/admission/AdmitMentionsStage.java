package coref.inference.stages.admission;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LongMentions;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * Stores each mention once, at the shard of its id.
 *
 * <p>The highest revision of an id is the one resolved, and within it that of the latest load.
 * Among different bodies that tie, the one whose JSON sorts first, byte by byte, wins. So the
 * winner does not depend on the order of arrival. Every other body is kept in {@link
 * UnresolvedBodies}. A body that differs from a stored one only in its load or the layout of its
 * JSON is a repeat.
 *
 * <p>There is one exception. A {@linkplain Mention#guarded guarded} row that plainly names another
 * party than the stored body becomes a conflict, whichever load is the later.
 *
 * <p>A {@linkplain Mention#tombstone tombstone} marks its id as erased, and no later body of that
 * id is stored. The mention itself is removed after the search of the same pass.
 */
public record AdmitMentionsStage(int generation) implements Stage {
  @Override
  public Channels channels() {
    return new Channels().reads(SentBody.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEachKey(
        SentBody.CHANNEL,
        (key, sent) -> {
          for (List<SentBody> group : byEpoch(sent)) {
            admitSent(key, withoutTombstones(group), shard, lookup, counters);
            for (SentBody one : group) {
              if (isTombstone(one)) {
                recordErasure(ShardLookup.idOf(one.body()), shard, lookup, counters);
              }
            }
          }
        });
  }

  /** Between strangers the order of arrival decides, so a replay has to keep it. */
  private static Collection<List<SentBody>> byEpoch(List<SentBody> sent) {
    if (sent.size() == 1) {
      return List.of(sent);
    }
    return sent.stream().collect(groupingBy(SentBody::epoch, TreeMap::new, toList())).values();
  }

  private static boolean isTombstone(SentBody sent) {
    return Mention.isTombstone(new ByteReader(sent.body()));
  }

  private static List<SentBody> withoutTombstones(List<SentBody> bodies) {
    return bodies.size() == 1 && !isTombstone(bodies.get(0))
        ? bodies
        : bodies.stream().filter(body -> !isTombstone(body)).toList();
  }

  private static void recordErasure(String id, Shard shard, ShardLookup lookup, Counters counters) {
    long handle = lookup.handleOf(id);
    if (!lookup.isErased(handle)) {
      shard.put(InferenceTables.ERASED, handle, new ByteWriter().string(id).toBytes());
      shard.put(InferenceTables.ERASING, handle, new byte[0]);
      counters.add(CounterNames.ERASED, 1);
    }
  }

  public static void admitAll(
      long key, List<byte[]> bodies, Shard shard, ShardLookup lookup, Counters counters) {
    admitSent(
        key, bodies.stream().map(it -> new SentBody(0, it)).toList(), shard, lookup, counters);
  }

  /** Reads the stored body of an id only once, however many bodies come for it. */
  static void admitSent(
      long key, List<SentBody> bodies, Shard shard, ShardLookup lookup, Counters counters) {
    if (bodies.isEmpty()) {
      return;
    }
    if (bodies.size() == 1
        || bodies.stream().allMatch(it -> Arrays.equals(it.body(), bodies.get(0).body()))) {
      admit(key, bodies.get(0).body(), bodies.get(0).verdict(), shard, lookup, counters);
      return;
    }
    String id = null;
    long handle = key;
    RankedBody winner = null;
    for (RankedBody sent :
        bodies.stream()
            .map(it -> new RankedBody(it.body(), it.verdict()))
            .sorted(RankedBody.ADMISSION_ORDER)
            .toList()) {
      if (!sent.id().equals(id)) {
        id = sent.id();
        handle = admit(key, sent.row(), sent.verdict(), shard, lookup, counters);
        winner =
            lookup.isErased(handle)
                ? null
                : new RankedBody(shard.get(InferenceTables.MENTIONS, handle));
      } else if (winner != null) {
        winner = rank(handle, sent, winner, shard, lookup, counters);
      }
    }
  }

  /** Marks a conflict that takes a lost mention's place, so that it keeps no other party out. */
  public static byte[] asSubstitute(byte[] conflict) {
    return RankedBody.rowOf(ShardLookup.mentionOf(conflict).inLoad(0, /* isGuarded= */ true));
  }

  /** Returns the handle. */
  private static long admit(
      long key, byte[] body, Verdict verdict, Shard shard, ShardLookup lookup, Counters counters) {
    long handle = key;
    byte[] stored = shard.get(InferenceTables.MENTIONS, key);
    if (stored == null
        ? lookup.isErased(key)
        : !ShardLookup.idOf(stored).equals(ShardLookup.idOf(body))) {
      handle = lookup.handleOf(ShardLookup.idOf(body));
      if (lookup.isErased(handle)) {
        counters.add(CounterNames.RESENT_ERASED, 1);
        return handle;
      }
      stored = shard.get(InferenceTables.MENTIONS, handle);
    }
    if (stored == null) {
      shard.put(InferenceTables.MENTIONS, handle, body);
      shard.put(InferenceTables.CHANGES, handle, MentionChange.NEW.toRow());
      counters.add(CounterNames.ADDED, 1);
      counters.add(CounterNames.COMPANIES, companies(body));
      LongMentions.count(body, 1, counters);
    } else if (!Arrays.equals(stored, body)) {
      rank(handle, new RankedBody(body, verdict), new RankedBody(stored), shard, lookup, counters);
    }
    return handle;
  }

  /** Returns the body that is stored afterwards. */
  private static RankedBody rank(
      long handle,
      RankedBody given,
      RankedBody held,
      Shard shard,
      ShardLookup lookup,
      Counters counters) {
    // The other mentions of a stored filing may not be sent again, so this one stays with them.
    RankedBody sent = given.sharesIds() ? given : given.inFilingOf(held);
    // Outside loads, the filing without the source's name wins in either order of arrival.
    boolean mayRefile = sent.isOfLaterLoadThan(held) || held.load() == 0;
    if (mayRefile && (sent.qualifies(held) || held.qualifies(sent))) {
      return replace(handle, sent, held, shard, lookup, counters);
    }
    if (sent.repeats(held)) {
      // Nothing is resolved again, but a delayed request of an earlier load must still lose.
      if (sent.isOfLaterLoadThan(held)) {
        byte[] row =
            RankedBody.rowOf(
                held.mention()
                    .inLoad(sent.load(), sent.mention().guarded(), sent.mention().revisioned()));
        overwrite(handle, row, held.row(), shard, counters);
        return new RankedBody(row);
      }
      return held;
    }
    UnresolvedBodies losers = new UnresolvedBodies(handle, shard, counters);
    if (isStranger(sent, held)) {
      if (held.isSubstitute() && !sent.isSubstitute()) {
        losers.restoreConflict(held.row());
        return replace(handle, sent, held, shard, lookup, counters);
      }
      losers.keepStranger(sent, held);
      return held;
    }
    int version = RankedBody.BY_VERSION.compare(sent, held);
    if (version == 0 && sent.displacesSubstitute(held) && !losers.hasLost(sent)) {
      losers.restoreConflict(held.row());
      return replace(handle, sent, held, shard, lookup, counters);
    }
    if (version < 0 || (version == 0 && (held.beats(sent) || losers.hasLost(sent)))) {
      losers.keep(sent, held);
      return held;
    }
    losers.keepDisplaced(held, sent);
    return replace(handle, sent, held, shard, lookup, counters);
  }

  private static RankedBody replace(
      long handle,
      RankedBody sent,
      RankedBody held,
      Shard shard,
      ShardLookup lookup,
      Counters counters) {
    overwrite(handle, sent.row(), held.row(), shard, counters);
    if (shard.get(InferenceTables.CHANGES, handle) == null) {
      MentionChange change = new MentionChange(lookup.assignment(handle), held.mention());
      shard.put(InferenceTables.CHANGES, handle, change.toRow());
      counters.add(CounterNames.REVISED, 1);
    }
    return sent;
  }

  private static boolean isStranger(RankedBody sent, RankedBody held) {
    // A row replaces a substitute, or a lower revision, whomever it names.
    boolean keepsVerdict = !held.isSubstitute() && sent.revision() <= held.revision();
    return switch (keepsVerdict ? sent.verdict() : Verdict.OPEN) {
      case OPEN -> isStrangerToday(sent, held);
      case STRANGER -> true;
      case CORRECTION -> false;
      case LEFT_OUT -> sent.beats(held);
    };
  }

  /** A higher revision, or a later load that is not guarded, is meant to replace anybody. */
  private static boolean isStrangerToday(RankedBody sent, RankedBody held) {
    boolean isRevisedSince =
        sent.revision() < held.revision()
            && (sent.mention().revisioned() || sent.load() <= held.load());
    return sent.mention().guarded()
        && sent.revision() <= held.revision()
        && !isRevisedSince
        && (held.mention().guarded() || held.load() <= sent.load())
        && PartyComparison.areStrangers(sent.mention(), held.mention());
  }

  private static void overwrite(
      long handle, byte[] body, byte[] stored, Shard shard, Counters counters) {
    shard.put(InferenceTables.MENTIONS, handle, body);
    counters.add(CounterNames.COMPANIES, companies(body) - companies(stored));
    LongMentions.count(body, 1, counters);
    LongMentions.count(stored, -1, counters);
  }

  private static int companies(byte[] body) {
    return Mention.typeOf(new ByteReader(body)) == Mention.Type.COMPANY ? 1 : 0;
  }
}
