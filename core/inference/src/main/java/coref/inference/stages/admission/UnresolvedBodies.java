package coref.inference.stages.admission;

import static coref.inference.schema.InferenceTables.CONFLICTS;
import static coref.inference.schema.InferenceTables.SUPERSEDED;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.Hashes;
import coref.inference.context.CounterNames;
import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.ConflictCause;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The bodies of one id that are kept, but not resolved. They lie in the bucket of its handle.
 *
 * <p>A superseded revision is filed under its number, so that a second body of that revision is
 * found to be a conflict. A revision may have any number of rows that later loads have replaced, so
 * these are filed under their content, as conflicts are.
 */
public record UnresolvedBodies(long handle, Shard shard, Counters counters) {
  public void restoreConflict(byte[] row) {
    keepConflict(new RankedBody(row));
  }

  /** An export does not say what has superseded a body, and none of them is a conflict. */
  public void restoreSuperseded(byte[] row) {
    RankedBody body = new RankedBody(row);
    Mention best = new ShardLookup(shard, InferenceTables.of(0)).bestBody(handle);
    if ((best != null && best.revision() == body.revision())
        || shard.get(SUPERSEDED, revisionKey(body)) != null) {
      keepReplaced(body);
    } else {
      keepSuperseded(body).ifPresent(this::keepConflict);
    }
  }

  /** Keeps a body that differs from the winner, and has lost to it. */
  public void keep(RankedBody loser, RankedBody winner) {
    if (loser.rank() > 0 && RankedBody.BY_VERSION.compare(loser, winner) < 0) {
      keepReplaced(loser);
    } else if (loser.revision() < winner.revision()) {
      keepSuperseded(loser).ifPresent(tied -> keepOutdatedConflict(tied, winner, false));
    } else if (!isLateRepeat(loser)) {
      keepConflict(loser);
    }
  }

  /** Lists a row that names another party than the held one, unless it is known to be outdated. */
  void keepStranger(RankedBody stranger, RankedBody held) {
    if (RankedBody.BY_VERSION.compare(stranger, held) >= 0 || !isSuperseded(stranger)) {
      keepConflict(stranger);
    }
  }

  /** Keeps the body that was resolved until the winner came. */
  void keepDisplaced(RankedBody held, RankedBody winner) {
    if (held.revision() < winner.revision()) {
      keep(held, winner);
    } else if (held.rank() < winner.rank()) {
      keepReplaced(held);
      dropConflict(winner);
    } else {
      keepConflict(held);
    }
  }

  /**
   * Whether the body has lost before, and so cannot win a tie now. An older version ranked bodies
   * as they were laid out, so one that lost then may sort first.
   */
  boolean hasLost(RankedBody body) {
    return isConflict(body) || isLateRepeat(body);
  }

  /** Whether a load has replaced this body, which now comes again outside any load. */
  private boolean isLateRepeat(RankedBody body) {
    return body.rank() == 0 && shard.get(SUPERSEDED, contentKey(SUPERSEDED, body)) != null;
  }

  /** Keeps a body whose place a later command has taken. */
  void keepReplaced(RankedBody body) {
    if (!isSuperseded(body)) {
      shard.put(SUPERSEDED, contentKey(SUPERSEDED, body), body.rowWithoutLoad());
    }
  }

  void dropReplaced(RankedBody body) {
    if (isLateRepeat(body)) {
      shard.delete(SUPERSEDED, contentKey(SUPERSEDED, body));
    }
  }

  public boolean isSuperseded(RankedBody body) {
    byte[] ofRevision = shard.get(SUPERSEDED, revisionKey(body));
    return shard.get(SUPERSEDED, contentKey(SUPERSEDED, body)) != null
        || (ofRevision != null && body.repeats(new RankedBody(ofRevision)));
  }

  /** The superseded body that is filed under this revision, or null. */
  RankedBody bestOf(String id, long revision) {
    byte[] row = shard.get(SUPERSEDED, revisionKey(id, revision));
    return row == null ? null : new RankedBody(row);
  }

  /** Visits the id's rows of one of the two tables. It reads all of that table's bucket. */
  void forEach(Table table, String id, Consumer<byte[]> visitor) {
    shard.scan(
        table,
        Sharding.colocatedKey(handle, 0),
        Sharding.colocatedKey(handle, -1),
        (key, row) -> {
          if (ShardLookup.idOf(row).equals(id)) {
            visitor.accept(row);
          }
          return true;
        });
  }

  /** Returns the body that loses, if the revision has two. */
  private Optional<RankedBody> keepSuperseded(RankedBody body) {
    if (isLateRepeat(body)) {
      return Optional.empty();
    }
    long key = revisionKey(body);
    byte[] row = shard.get(SUPERSEDED, key);
    if (row == null) {
      shard.put(SUPERSEDED, key, body.row());
      return Optional.empty();
    }
    RankedBody rival = new RankedBody(row);
    if (body.repeats(rival)) {
      return Optional.empty();
    }
    boolean replaces = body.beats(rival) && !isConflict(body);
    if (replaces) {
      shard.put(SUPERSEDED, key, body.row());
    }
    return Optional.of(replaces ? rival : body);
  }

  /** Lists a body whose revision is lower than the winner's. */
  void keepOutdatedConflict(RankedBody loser, RankedBody winner, boolean wasDisplaced) {
    keepConflict(loser, new ConflictCause(BodyFingerprint.of(winner.mention()), wasDisplaced));
  }

  /** Does nothing unless what was sent is a withdrawal with {@link ConflictCause#OTHER_LINE}. */
  void listOtherLine(Mention sent, Mention winner) {
    if (sent.isWithdrawal() && sent.extra().containsKey(ConflictCause.OTHER_LINE)) {
      Map<String, String> extra = new TreeMap<>(winner.extra());
      String party = sent.extra().get(ConflictCause.OTHER_LINE);
      extra.put(
          ConflictCause.OTHER_LINE,
          party.equals(ConflictCause.otherLineOf(winner)) ? party : ConflictCause.OTHER_PARTY);
      keepConflict(
          RankedBody.of(
              new Mention(
                  winner.id(),
                  winner.doc(),
                  winner.type(),
                  winner.name(),
                  winner.attrs(),
                  winner.context(),
                  winner.revision(),
                  extra)));
    }
  }

  void keepConflict(RankedBody body, ConflictCause cause) {
    keepConflict(body, cause.appendTo(body.rowWithoutLoad()));
  }

  private void keepConflict(RankedBody body) {
    keepConflict(body, body.rowWithoutLoad());
  }

  private void keepConflict(RankedBody body, byte[] row) {
    if (!isConflict(body)) {
      shard.put(CONFLICTS, contentKey(CONFLICTS, body), row);
      counters.add(CounterNames.CONFLICTS, 1);
    }
  }

  public void dropConflict(RankedBody body) {
    long key = contentKey(CONFLICTS, body);
    if (shard.get(CONFLICTS, key) != null) {
      shard.delete(CONFLICTS, key);
      counters.add(CounterNames.CONFLICTS, -1);
    }
  }

  public boolean isConflict(RankedBody body) {
    return shard.get(CONFLICTS, contentKey(CONFLICTS, body)) != null;
  }

  private long contentKey(Table table, RankedBody body) {
    long[] keys =
        body.contents().stream()
            .mapToLong(content -> find(table, Hashes.of(content), body::repeats))
            .toArray();
    return Arrays.stream(keys)
        .filter(key -> shard.get(table, key) != null)
        .findFirst()
        .orElse(keys[0]);
  }

  private long revisionKey(RankedBody body) {
    return revisionKey(body.id(), body.revision());
  }

  private long revisionKey(String id, long revision) {
    return find(
        SUPERSEDED,
        Hashes.of(handle, revision),
        other -> other.id().equals(id) && other.revision() == revision);
  }

  /** The first key from that of the hash on whose row is the one sought, or is free. */
  private long find(Table table, long hash, Predicate<RankedBody> sought) {
    long key = Sharding.colocatedKey(handle, hash);
    for (byte[] row; (row = shard.get(table, key)) != null && !sought.test(new RankedBody(row)); ) {
      key = Sharding.colocatedKey(key, key + 1);
    }
    return key;
  }
}
