package coref.inference.stages.admission;

import coref.inference.context.Counts;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Change;
import coref.inference.schema.Channels;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Stores each mention once, at the shard of its id.
 *
 * <p>The highest revision of an id is the one resolved. Among different bodies of one revision, the
 * one whose JSON sorts first, byte by byte, wins. Every other body is kept too, as superseded or as
 * a conflict. What is stored depends only on the set of bodies ever sent, not on their order.
 */
public record Admit(int generation) implements Stage {
  /** A body with what ranks it. */
  private record Ranked(String id, long revision, byte[] json, byte[] body) {
    static final Comparator<Ranked> WINNER_FIRST =
        Comparator.comparing(Ranked::id)
            .thenComparing(Comparator.comparingLong(Ranked::revision).reversed())
            .thenComparing(Ranked::json, Arrays::compareUnsigned);

    static Ranked of(byte[] body) {
      Mention mention = Lookup.mentionOf(body);
      return new Ranked(mention.id(), mention.revision(), MentionJson.toBytes(mention), body);
    }
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Lookup lookup = new Lookup(shard, Tables.of(generation));
    mail.byKey(
        Channels.MENTIONS,
        ByteReader::bytes,
        (key, group) -> admitAll(key, group, shard, lookup, tally));
  }

  /** Rivals are ranked among themselves, so that a stored body is read once and not for each. */
  public static void admitAll(
      long key, List<byte[]> bodies, Shard shard, Lookup lookup, Tally tally) {
    if (bodies.size() == 1
        || bodies.stream().allMatch(body -> Arrays.equals(body, bodies.get(0)))) {
      admit(key, bodies.get(0), shard, lookup, tally);
      return;
    }
    long handle = key;
    Ranked better = null;
    for (Ranked sent : bodies.stream().map(Ranked::of).sorted(Ranked.WINNER_FIRST).toList()) {
      if (better == null || !sent.id.equals(better.id)) {
        handle = admit(key, sent.body, shard, lookup, tally);
      } else if (sent.revision != better.revision) {
        keepSuperseded(handle, sent.body, shard, tally);
      } else if (!Arrays.equals(sent.body, better.body)) {
        keepConflict(handle, sent.body, shard, tally);
      }
      better = sent;
    }
  }

  /** Returns the handle. */
  private static long admit(long key, byte[] body, Shard shard, Lookup lookup, Tally tally) {
    long handle = key;
    byte[] stored = shard.get(Tables.MENTIONS, key);
    if (stored != null && !Lookup.idOf(stored).equals(Lookup.idOf(body))) {
      handle = lookup.handleOf(Lookup.idOf(body));
      stored = shard.get(Tables.MENTIONS, handle);
    }
    if (stored == null) {
      shard.put(Tables.MENTIONS, handle, body);
      shard.put(Tables.CHANGES, handle, Change.NEW.toRow());
      tally.add(Counts.ADDED, 1);
      tally.add(Counts.COMPANIES, companies(body));
    } else if (!Arrays.equals(stored, body)) {
      Mention held = Lookup.mentionOf(stored);
      Mention sent = Lookup.mentionOf(body);
      boolean replaces = wins(body, stored);
      if (replaces) {
        shard.put(Tables.MENTIONS, handle, body);
        tally.add(Counts.COMPANIES, companies(body) - companies(stored));
        if (shard.get(Tables.CHANGES, handle) == null) {
          shard.put(Tables.CHANGES, handle, new Change(lookup.assignment(handle), held).toRow());
          tally.add(Counts.REVISED, 1);
        }
      }
      if (sent.revision() == held.revision()) {
        keepConflict(handle, replaces ? stored : body, shard, tally);
      } else {
        keepSuperseded(handle, replaces ? stored : body, shard, tally);
      }
    }
    return handle;
  }

  private static int companies(byte[] body) {
    return Mention.typeOf(new ByteReader(body)) == Mention.Type.COMPANY ? 1 : 0;
  }

  private static boolean wins(byte[] one, byte[] other) {
    return Ranked.WINNER_FIRST.compare(Ranked.of(one), Ranked.of(other)) < 0;
  }

  public static void keepSuperseded(long handle, byte[] body, Shard shard, Tally tally) {
    Mention mention = Lookup.mentionOf(body);
    long key =
        find(
            shard,
            Tables.SUPERSEDED,
            Sharding.beside(handle, Hashes.of(handle, mention.revision())),
            row ->
                Lookup.idOf(row).equals(mention.id())
                    && Lookup.mentionOf(row).revision() == mention.revision());
    byte[] rival = shard.get(Tables.SUPERSEDED, key);
    boolean replaces = rival == null || wins(body, rival);
    if (replaces) {
      shard.put(Tables.SUPERSEDED, key, body);
    }
    if (rival != null && !Arrays.equals(rival, body)) {
      keepConflict(handle, replaces ? rival : body, shard, tally);
    }
  }

  public static void keepConflict(long handle, byte[] body, Shard shard, Tally tally) {
    long first = Sharding.beside(handle, Hashes.of(body));
    long key = find(shard, Tables.CONFLICTS, first, row -> Arrays.equals(row, body));
    if (shard.get(Tables.CONFLICTS, key) == null) {
      shard.put(Tables.CONFLICTS, key, body);
      tally.add(Counts.CONFLICTS, 1);
    }
  }

  /** The first key from this one on whose row is the one sought, or is free. */
  private static long find(Shard shard, Table table, long key, Predicate<byte[]> sought) {
    for (byte[] row; (row = shard.get(table, key)) != null && !sought.test(row); ) {
      key = Sharding.beside(key, key + 1);
    }
    return key;
  }
}
