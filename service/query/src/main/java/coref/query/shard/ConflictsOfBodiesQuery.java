package coref.query.shard;

import static java.util.stream.Collectors.groupingBy;

import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the conflicts of one bucket in which a body with one of these {@link BodyFingerprint}s has
 * the role.
 */
public record ConflictsOfBodiesQuery(LongSet fingerprints, Role role)
    implements ShardQuery<ConflictsOfBodiesQuery.Found> {
  public enum Role {
    /** It has lost, and the resolved body has the same revision or names another party. */
    LEFT_OUT,
    /** It is resolved, and the loser has the same revision. */
    WINNER,
    /** It has lost, whatever has come since. */
    LOSER,
    /** It has lost, and the resolved body has the same revision. */
    TIED_LOSER,
    /**
     * It has lost to another party's higher revision. The winner is found in place of the loser.
     */
    OUTRANKED,
    /** It is that higher revision, and is found itself. */
    OUTRANKING
  }

  /** {@code losers} are fingerprints, and {@code example} is the id of one of them, or empty. */
  public record Found(LongList losers, String example) {
    public static final Found NONE = new Found(LongList.of(), "");

    public static Found sum(Collection<Found> parts) {
      LongList losers = new LongArrayList();
      parts.forEach(part -> losers.addAll(part.losers));
      return new Found(
          losers,
          parts.stream().map(Found::example).filter(id -> !id.isEmpty()).findFirst().orElse(""));
    }
  }

  public static CompletableFuture<Found> find(
      LongList fingerprints, Role role, ShardClient shards) {
    Map<Integer, ConflictsOfBodiesQuery> byBucket = new HashMap<>();
    for (long fingerprint : fingerprints) {
      byBucket
          .computeIfAbsent(
              Sharding.bucketOf(fingerprint),
              bucket -> new ConflictsOfBodiesQuery(new LongOpenHashSet(1), role))
          .fingerprints
          .add(fingerprint);
    }
    return shards.queryAll(List.copyOf(byBucket.values())).thenApply(Found::sum);
  }

  @Override
  public Kind kind() {
    return Kind.CONFLICTS_OF_BODIES;
  }

  @Override
  public long key() {
    return Sharding.colocatedKey(fingerprints.iterator().nextLong(), 0);
  }

  @Override
  public void writeTo(ByteWriter out) {
    write(fingerprints, out);
    out.varint(role.ordinal());
  }

  static ConflictsOfBodiesQuery readFrom(ByteReader in) {
    LongSet fingerprints = new LongOpenHashSet(readFingerprints(in));
    return new ConflictsOfBodiesQuery(fingerprints, Role.values()[in.count()]);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    LongSet ids = LongOpenHashSet.toSet(fingerprints.longStream().map(BodyFingerprint::idPart));
    List<Found> each = new ArrayList<>();
    Map<String, List<Mention>> superseded = null;
    for (Mention listed : bodies(InferenceTables.CONFLICTS, ids, shard)) {
      Mention winner = shard.mention(shard.handleOf(listed.id()));
      List<Mention> losers = List.of(listed);
      if (mayHideStranger(winner, listed)) {
        superseded = superseded == null ? superseded(ids, shard) : superseded;
        losers = superseded.getOrDefault(listed.id(), List.of());
      }
      for (Mention loser : losers) {
        if (loser.revision() == listed.revision() && counts(winner, loser)) {
          Mention named = role == Role.OUTRANKED || role == Role.OUTRANKING ? winner : loser;
          each.add(new Found(LongList.of(BodyFingerprint.of(named)), listed.id()));
        }
      }
    }
    Found found = Found.sum(each);
    write(found.losers, out);
    out.string(found.example);
  }

  /** Of two bodies of an outdated revision, the stranger may be the one that is not listed. */
  private boolean mayHideStranger(Mention winner, Mention listed) {
    return (role == Role.LEFT_OUT || role == Role.OUTRANKED || role == Role.OUTRANKING)
        && listed.revision() < winner.revision()
        && !PartyComparison.areStrangers(winner, listed);
  }

  private Map<String, List<Mention>> superseded(LongSet ids, ShardLookup shard) {
    return bodies(InferenceTables.SUPERSEDED, ids, shard).stream().collect(groupingBy(Mention::id));
  }

  private List<Mention> bodies(Table table, LongSet ids, ShardLookup shard) {
    List<Mention> bodies = new ArrayList<>();
    shard
        .rows()
        .scan(
            table,
            key(),
            Sharding.colocatedKey(key(), -1),
            (key, row) -> {
              if (ids.contains(BodyFingerprint.idPart(ShardLookup.keyOf(ShardLookup.idOf(row))))) {
                bodies.add(ShardLookup.mentionOf(row));
              }
              return true;
            });
    return bodies;
  }

  private boolean counts(Mention winner, Mention loser) {
    long won = BodyFingerprint.of(winner);
    long lost = BodyFingerprint.of(loser);
    boolean tied = winner.revision() == loser.revision();
    return switch (role) {
      case WINNER -> tied && fingerprints.contains(won);
      case LOSER -> fingerprints.contains(lost);
      case TIED_LOSER -> tied && lost != won && fingerprints.contains(lost);
      case OUTRANKED, OUTRANKING ->
          !tied
              && fingerprints.contains(role == Role.OUTRANKED ? lost : won)
              && PartyComparison.areStrangers(winner, loser);
      case LEFT_OUT ->
          fingerprints.contains(lost)
              && lost != won
              && (tied || PartyComparison.areStrangers(winner, loser));
    };
  }

  @Override
  public Found readAnswer(ByteReader in) {
    return new Found(readFingerprints(in), in.string());
  }

  private static void write(LongCollection fingerprints, ByteWriter out) {
    out.varint(fingerprints.size());
    fingerprints.forEach((long fingerprint) -> out.fixed64(fingerprint));
  }

  private static LongList readFingerprints(ByteReader in) {
    LongList fingerprints = new LongArrayList();
    for (int left = in.count(); left > 0; left--) {
      fingerprints.add(in.fixed64());
    }
    return fingerprints;
  }
}
