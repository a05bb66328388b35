package coref.inference.rounds;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.stage.Mail;
import coref.inference.stage.Sharding;
import java.util.function.LongPredicate;

/** Tells the key index how an entity's keys have changed, and by which it looks for candidates. */
final class Postings {
  private static final int ADDS = 1;
  private static final int REMOVES = 2;
  private static final int PROBES = 4;
  private static final int FLAGS = 3;

  private Postings() {}

  /**
   * One entity's news about one key.
   *
   * @param company the super-entity that it was just sampled in, whose members have met already
   */
  record Posting(long entity, int flags, int company) {
    /** An entity that the index lists, and that has no news. */
    static Posting stored(long entity, int rank) {
      return new Posting(entity, rank << FLAGS, 0);
    }

    boolean adds() {
      return (flags & ADDS) != 0;
    }

    boolean removes() {
      return (flags & REMOVES) != 0;
    }

    boolean probes() {
      return (flags & PROBES) != 0;
    }

    int rank() {
      return flags >> FLAGS;
    }
  }

  /** The size in powers of eight: coarse, since a change of rank rewrites all of the postings. */
  static int rank(long size) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(size)) / 3;
  }

  /** Either of the entity's two states may be null. A key that is new to it is always probed. */
  static void update(
      Context context,
      StoredEntity before,
      StoredEntity after,
      LongPredicate probes,
      long host,
      Mail mail) {
    if (context.settings().placement() != Settings.Placement.EDGES) {
      return;
    }
    long entity = before == null ? after.id() : before.id();
    long[] had = before == null ? new long[0] : before.keys();
    long[] has = after == null ? new long[0] : after == before ? had : after.keys();
    int rank = after == null ? 0 : rank(after.size());
    boolean reranked = had.length > 0 && rank != rank(before.size());
    for (int i = 0, j = 0; i < had.length || j < has.length; ) {
      int order = i == had.length ? 1 : j == has.length ? -1 : Long.compare(had[i], has[j]);
      long key = order < 0 ? had[i] : has[j];
      int flags = order < 0 ? REMOVES : order > 0 ? ADDS : 0;
      if (order >= 0 && !context.rescoring() && (order > 0 || probes.test(key))) {
        flags |= PROBES;
      }
      if (flags != 0 || reranked) {
        mail.send(Channels.POSTINGS, Sharding.key(key))
            .fixed64(key)
            .fixed64(entity)
            .varint(flags | rank << FLAGS)
            .fixed32((int) host);
      }
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
  }

  /** By key. */
  static Groups<Posting> receive(Mail mail) {
    Groups<Posting> postings = new Groups<>();
    mail.receive(
        Channels.POSTINGS,
        in -> postings.add(in.fixed64(), new Posting(in.fixed64(), in.count(), in.fixed32())));
    return postings;
  }
}
