package coref.inference.stages.admission;

import coref.dataflow.codec.Hashes;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;

/**
 * Decides to which share of an input an item belongs. The shares nest: those numbered {@code i} and
 * {@code i + n} of {@code 2n} hold just what share {@code i} of {@code n} holds.
 *
 * <p>Shares go by the first hash until there are {@value #SHARES_PER_HASH} of them, and only then
 * by the next. So the commands on one id or filing stay in one pass, unless they alone overflow a
 * task. No share ever has a part of a filing's line.
 *
 * @param family of the filing, if the id has the form of a party's. Otherwise of the id
 * @param member of the id, or of the line of a party that has yet to be numbered
 * @param item equal for two items only if they cannot be divided
 */
public record PartitionKey(long family, long member, long item) {
  private static final long SHARES_PER_HASH = 1 << 16;

  /**
   * @param place a hash of its position in the input
   */
  public static PartitionKey of(Mention mention, long place) {
    long family =
        ShardLookup.keyOf(PartyId.parse(mention.id()).map(PartyId::filing).orElse(mention.id()));
    if (PartyId.ofUnnumbered(mention).isEmpty()) {
      return hashed(family, ShardLookup.keyOf(mention.id()), place);
    }
    // If a party has a revision of its own, nothing tells the filing's lines apart.
    long line = PartyId.markOf(mention) < 0 ? family : Hashes.of(family, mention.revision());
    return hashed(family, line, line);
  }

  private static PartitionKey hashed(long family, long member, long item) {
    return new PartitionKey(Hashes.of(family, 0), Hashes.of(member, 1), Hashes.of(item, 2));
  }

  /** Tickets order the decisions, so any pass may take one. */
  public static PartitionKey ofDecision(long place) {
    return new PartitionKey(place, Hashes.of(place, 1), Hashes.of(place, 2));
  }

  boolean isIn(long index, long of) {
    long families = sharesByOneHash(of);
    long members = sharesByOneHash(of / families);
    return Math.floorMod(family, families) == index % families
        && Math.floorMod(member, members) == index / families % members
        && Math.floorMod(item, of / families / members) == index / families / members;
  }

  private static long sharesByOneHash(long of) {
    long shares = of;
    while (shares > SHARES_PER_HASH && shares % 2 == 0) {
      shares /= 2;
    }
    return shares;
  }
}
