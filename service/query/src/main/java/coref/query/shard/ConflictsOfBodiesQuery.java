package coref.query.shard;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.ConflictCause;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import coref.model.mentions.WithheldParties;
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
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Finds the conflicts of one shard in which a body with one of these {@link BodyFingerprint}s has
 * the role.
 */
public record ConflictsOfBodiesQuery(LongSet fingerprints, Role role)
    implements ShardQuery<ConflictsOfBodiesQuery.Found> {
  public enum Role {
    /** It has lost, and the resolved body has the same revision or names another party. */
    LEFT_OUT,
    /** It has displaced the loser, or is resolved and has the loser's revision. */
    WINNER,
    /** The same, and it is still resolved. */
    STANDING_WINNER,
    /** It has lost, whatever has come since. */
    LOSER,
    /** It has lost, and the resolved body has the same revision. */
    TIED_LOSER,
    /**
     * It has lost to another party's higher revision, which is still resolved. The winner is found
     * in place of the loser.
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
    Map<Integer, ConflictsOfBodiesQuery> byShard = new HashMap<>();
    for (long fingerprint : fingerprints) {
      byShard
          .computeIfAbsent(
              shards.sharding().shardOf(fingerprint),
              shard -> new ConflictsOfBodiesQuery(new LongOpenHashSet(), role))
          .fingerprints
          .add(fingerprint);
    }
    return shards.queryAll(List.copyOf(byShard.values())).thenApply(Found::sum);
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

  /** Few buckets have a conflict, so it skips from one that has to the next. */
  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    long[] sorted = fingerprints.longStream().sorted().toArray();
    List<Found> each = new ArrayList<>();
    for (int at = 0; at < sorted.length; ) {
      int bucket = firstBucketWithConflict(sorted[at], sorted[sorted.length - 1], shard);
      LongSet inBucket = new LongOpenHashSet(1);
      for (; at < sorted.length && Sharding.bucketOf(sorted[at]) <= bucket; at++) {
        if (Sharding.bucketOf(sorted[at]) == bucket) {
          inBucket.add(sorted[at]);
        }
      }
      if (!inBucket.isEmpty()) {
        each.add(new ConflictsOfBodiesQuery(inBucket, role).findInOneBucket(shard));
      }
    }
    Found found = Found.sum(each);
    write(found.losers, out);
    out.string(found.example);
  }

  /** Among the buckets of these keys and those between, or else a number beyond all buckets. */
  private static int firstBucketWithConflict(long first, long last, ShardLookup shard) {
    int[] bucket = {Sharding.BUCKETS};
    shard
        .rows()
        .scan(
            InferenceTables.CONFLICTS,
            Sharding.colocatedKey(first, 0),
            Sharding.colocatedKey(last, -1),
            (key, row) -> {
              bucket[0] = Sharding.bucketOf(key);
              return false;
            });
    return bucket[0];
  }

  private Found findInOneBucket(ShardLookup shard) {
    LongSet ids = LongOpenHashSet.toSet(fingerprints.longStream().map(BodyFingerprint::idPart));
    List<Found> each = new ArrayList<>();
    conflictsById(ids, shard)
        .forEach(
            (id, listed) -> {
              Mention winner = shard.bestBody(shard.handleOf(id));
              long won = BodyFingerprint.of(winner);
              boolean namesWinner = role == Role.OUTRANKED || role == Role.OUTRANKING;
              for (Loser loser : listed) {
                if (counts(winner, won, loser, listed)) {
                  each.add(new Found(LongList.of(namesWinner ? won : loser.fingerprint), id));
                }
              }
            });
    return Found.sum(each);
  }

  private record Loser(Mention body, long fingerprint, Optional<ConflictCause> cause) {}

  private Map<String, List<Loser>> conflictsById(LongSet ids, ShardLookup shard) {
    Map<String, List<Loser>> losers = new TreeMap<>();
    shard
        .rows()
        .scan(
            InferenceTables.CONFLICTS,
            key(),
            Sharding.colocatedKey(key(), -1),
            (key, row) -> {
              String id = ShardLookup.idOf(row);
              if (ids.contains(BodyFingerprint.idPart(ShardLookup.keyOf(id)))) {
                Mention body = ShardLookup.mentionOf(row).without(WithheldParties.DETAILS);
                losers
                    .computeIfAbsent(id, absent -> new ArrayList<>())
                    .add(new Loser(body, BodyFingerprint.of(body), ConflictCause.in(row)));
              }
              return true;
            });
    return losers;
  }

  private boolean counts(Mention winner, long won, Loser loser, List<Loser> listed) {
    long lost = loser.fingerprint;
    boolean tied = winner.revision() == loser.body.revision();
    Optional<ConflictCause> standing = loser.cause.filter(cause -> cause.winner() == won);
    String otherLine = loser.body.extra().get(ConflictCause.OTHER_LINE);
    if (otherLine != null && (role == Role.LEFT_OUT || role == Role.TIED_LOSER)) {
      LongPredicate isOfThatLine =
          otherLine.equals(ConflictCause.OTHER_PARTY)
              ? sent -> sent != won && BodyFingerprint.idPart(sent) == BodyFingerprint.idPart(won)
              : sent -> otherLine.equals(ConflictCause.otherLineOf(sent));
      return tied && fingerprints.longStream().anyMatch(isOfThatLine);
    }
    return switch (role) {
      case WINNER, STANDING_WINNER ->
          tied && loser.cause.isEmpty()
              ? fingerprints.contains(won)
              : (role == Role.WINNER ? loser.cause : standing)
                      .filter(
                          cause -> cause.wasDisplaced() && fingerprints.contains(cause.winner()))
                      .isPresent()
                  && !settlesTie(winner, loser, listed);
      case LOSER -> fingerprints.contains(lost);
      case TIED_LOSER -> tied && lost != won && fingerprints.contains(lost);
      case OUTRANKED, OUTRANKING ->
          standing.isPresent()
              && fingerprints.contains(role == Role.OUTRANKED ? lost : won)
              && PartyComparison.isReplacement(loser.body, winner);
      case LEFT_OUT ->
          fingerprints.contains(lost)
              && lost != won
              && (tied || PartyComparison.isReplacement(loser.body, winner));
    };
  }

  /** A sender corrects a conflict by giving either of its bodies a higher revision. */
  private static boolean settlesTie(Mention winner, Loser displaced, List<Loser> listed) {
    return listed.stream()
        .anyMatch(
            other ->
                other.fingerprint != displaced.fingerprint
                    && other.body.revision() == displaced.body.revision()
                    && !PartyComparison.isReplacement(other.body, winner));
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
