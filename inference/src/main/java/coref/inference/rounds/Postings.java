package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.stage.Mail;
import java.util.List;
import java.util.function.LongPredicate;

/** Tells the key index how an entity's keys have changed, and by which it looks for candidates. */
record Postings(Context context, Mail mail) {
  /** A key is rare if no more entities than this hold it. */
  private static final int RARE = 8;

  private static final int ADDS = 1;
  private static final int REMOVES = 2;
  private static final int PROBES = 4;
  private static final int INSISTS = 8;
  private static final int FLAGS = 4;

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

    /** Whether it looks for candidates in a block of so many. */
    boolean probes(long holders) {
      return (flags & (holders <= RARE ? PROBES : INSISTS)) != 0;
    }

    int rank() {
      return flags >> FLAGS;
    }
  }

  private static int rank(List<Part> parts) {
    long size = 0;
    for (Part part : parts) {
      size += part.size();
    }
    return rank(size);
  }

  /** The size in powers of eight: coarse, since a change of rank rewrites all of the postings. */
  static int rank(long size) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(size)) / 3;
  }

  /**
   * Posts the difference between an entity's parts before and after, either of which may be none.
   *
   * @param insists keys by which it looks for candidates, however many hold them
   * @param transformed whether it looks by all of its rare keys, or only by those that are new
   */
  void update(
      long entity,
      List<Part> before,
      List<Part> after,
      LongPredicate insists,
      boolean transformed,
      long host) {
    if (context.settings().placement() != Settings.Placement.EDGES) {
      return;
    }
    long[] had = Part.keysOf(before);
    long[] has = after == before ? had : Part.keysOf(after);
    int rank = rank(after);
    boolean reranked = rank != rank(before);
    for (int i = 0, j = 0; i < had.length || j < has.length; ) {
      int order = i == had.length ? 1 : j == has.length ? -1 : Long.compare(had[i], has[j]);
      long key = order < 0 ? had[i] : has[j];
      int flags = order < 0 ? REMOVES : order > 0 ? ADDS : 0;
      if (order >= 0 && !context.rescoring()) {
        flags |= insists.test(key) ? PROBES | INSISTS : order > 0 || transformed ? PROBES : 0;
      }
      if (flags != 0 || reranked) {
        mail.send(Channels.POSTINGS, key)
            .fixed64(key)
            .fixed64(entity)
            .varint(flags | rank << FLAGS)
            .fixed32(Long.hashCode(host));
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
