package coref.query.shard;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the conflicts of one bucket that leave out a body with one of these {@link
 * BodyFingerprint}s. A body that a higher revision has corrected since is not left out.
 *
 * @param asWinner whether to count the conflicts that such a body has won instead
 */
public record ConflictsOfBodiesQuery(LongSet fingerprints, boolean asWinner)
    implements ShardQuery<ConflictsOfBodiesQuery.Found> {
  /** {@code example} is the id of one of them, or empty. */
  public record Found(long conflicts, String example) {
    public static final Found NONE = new Found(0, "");

    public Found plus(Found other) {
      return new Found(conflicts + other.conflicts, conflicts > 0 ? example : other.example);
    }
  }

  public static CompletableFuture<Found> find(
      LongList fingerprints, boolean asWinner, ShardClient shards) {
    Map<Integer, ConflictsOfBodiesQuery> byBucket = new HashMap<>();
    for (long fingerprint : fingerprints) {
      byBucket
          .computeIfAbsent(
              Sharding.bucketOf(fingerprint),
              bucket -> new ConflictsOfBodiesQuery(new LongOpenHashSet(1), asWinner))
          .fingerprints
          .add(fingerprint);
    }
    return shards
        .queryAll(List.copyOf(byBucket.values()))
        .thenApply(answers -> answers.stream().reduce(Found.NONE, Found::plus));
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
    out.varint(fingerprints.size());
    fingerprints.forEach((long fingerprint) -> out.fixed64(fingerprint));
    out.varint(asWinner ? 1 : 0);
  }

  static ConflictsOfBodiesQuery readFrom(ByteReader in) {
    LongSet fingerprints = new LongOpenHashSet();
    for (int left = in.count(); left > 0; left--) {
      fingerprints.add(in.fixed64());
    }
    return new ConflictsOfBodiesQuery(fingerprints, in.count() == 1);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    LongSet ids = LongOpenHashSet.toSet(fingerprints.longStream().map(BodyFingerprint::idPart));
    Found[] found = {Found.NONE};
    shard
        .rows()
        .scan(
            InferenceTables.CONFLICTS,
            key(),
            Sharding.colocatedKey(key(), -1),
            (key, row) -> {
              String id = ShardLookup.idOf(row);
              if (ids.contains(BodyFingerprint.idPart(ShardLookup.keyOf(id)))
                  && counts(shard.mention(shard.handleOf(id)), ShardLookup.mentionOf(row))) {
                found[0] = found[0].plus(new Found(1, id));
              }
              return true;
            });
    out.varint(found[0].conflicts).string(found[0].example);
  }

  private boolean counts(Mention winner, Mention loser) {
    long won = BodyFingerprint.of(winner);
    long lost = BodyFingerprint.of(loser);
    boolean tied = winner.revision() == loser.revision();
    if (asWinner) {
      return tied && fingerprints.contains(won);
    }
    return fingerprints.contains(lost)
        && lost != won
        && (tied || PartyComparison.areStrangers(winner, loser));
  }

  @Override
  public Found readAnswer(ByteReader in) {
    return new Found(in.varint(), in.string());
  }
}
