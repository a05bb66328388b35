package coref.inference.rounds;

import coref.inference.rows.Change;
import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import coref.model.Hashes;
import coref.model.Mention;
import coref.model.MentionJson;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Stores each mention once, at the shard of its id.
 *
 * <p>The highest revision of an id is the one resolved. Among different bodies of one revision, the
 * one whose JSON sorts first, byte by byte, wins. Every other body is kept too, as superseded or as
 * a conflict. What is stored depends only on the set of bodies ever sent, not on their order.
 */
record Admit(int generation) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Lookup lookup = new Lookup(shard, Tables.of(generation));
    Groups<byte[]> bodies = new Groups<>();
    mail.receive(Channels.MENTIONS, in -> bodies.add(in.fixed64(), in.bytes()));
    bodies.drain((key, group) -> group.forEach(body -> admit(key, body, shard, lookup, tally)));
  }

  private static void admit(long key, byte[] body, Shard shard, Lookup lookup, Tally tally) {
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
    } else if (!Arrays.equals(stored, body)) {
      Mention held = Lookup.mentionOf(stored);
      Mention sent = Lookup.mentionOf(body);
      boolean replaces = wins(sent, held);
      if (replaces) {
        shard.put(Tables.MENTIONS, handle, body);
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
  }

  private static boolean wins(Mention one, Mention other) {
    return one.revision() == other.revision()
        ? Arrays.compareUnsigned(MentionJson.toBytes(one), MentionJson.toBytes(other)) < 0
        : one.revision() > other.revision();
  }

  private static void keepSuperseded(long handle, byte[] body, Shard shard, Tally tally) {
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
    boolean replaces = rival == null || wins(mention, Lookup.mentionOf(rival));
    if (replaces) {
      shard.put(Tables.SUPERSEDED, key, body);
    }
    if (rival != null && !Arrays.equals(rival, body)) {
      keepConflict(handle, replaces ? rival : body, shard, tally);
    }
  }

  private static void keepConflict(long handle, byte[] body, Shard shard, Tally tally) {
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
