package coref.inference.blocking;

import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Exchange;
import coref.inference.schema.MessageChannels;
import coref.inference.subentities.MoveUnit;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.factors.EntitySignature;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Tells the key index how an entity's keys have changed, and by which it looks for candidates.
 *
 * @param center of the super-entity that it was just sampled in, whose members have met already
 * @param signature the entity's {@link EntitySignature}. The index keeps the last that was posted
 *     under each key, so it may be that of an earlier state, in which the entity held the key too
 */
public record BlockingKeyUpdates(
    RoundContext context, Exchange exchange, long entity, long center, int signature) {
  /** A key is rare if no more entities than this hold it. */
  private static final int MAX_RARE_BLOCK_SIZE = 8;

  private static final int PROBE_IF_RARE = 4;
  private static final int PROBE_ALWAYS = 8;
  private static final int FLAGS = 4;

  /** What an entity says of a key. */
  public enum Operation {
    ADD,
    REMOVE,
    /** It holds the key, and may or may not have said so before. */
    UPSERT,
    /** A new mention holds the key, and asks who else does. */
    LOOKUP;

    private static final Operation[] ALL = values();
  }

  /** By which of its rare keys an entity looks for candidates. */
  public enum ProbeScope {
    NONE,
    NEW,
    ALL
  }

  /** One entity's news about one key. {@code company} is a hash of the host. */
  public record KeyUpdate(long entity, int flags, int signature, int centerHash) {
    /** An entity that the index lists, and that has no news. */
    static KeyUpdate stored(long entity, int rank, int signature) {
      return new KeyUpdate(entity, rank << FLAGS | Operation.UPSERT.ordinal(), signature, 0);
    }

    public static KeyUpdate read(ByteReader in) {
      long entity = in.key();
      int flags = in.count();
      return new KeyUpdate(
          entity, flags, in.fixed24(), (flags & PROBE_IF_RARE) == 0 ? 0 : in.fixed32());
    }

    public Operation operation() {
      return Operation.ALL[flags & 3];
    }

    /** Whether it looks for candidates in a block of so many. */
    public boolean probes(long holders) {
      return (flags & (holders <= MAX_RARE_BLOCK_SIZE ? PROBE_IF_RARE : PROBE_ALWAYS)) != 0;
    }

    public int mismatches(KeyUpdate other) {
      return EntitySignature.mismatches(signature, other.signature);
    }

    public int rank() {
      return flags >> FLAGS;
    }
  }

  static int rank(List<MoveUnit> parts) {
    long size = 0;
    for (MoveUnit unit : parts) {
      size += unit.size();
    }
    return rank(size);
  }

  /** The size in powers of eight: coarse, since a change of rank rewrites all of the postings. */
  public static int rank(long size) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(size)) / 3;
  }

  /**
   * Posts the difference between the entity's parts before and after, either of which may be none.
   * Returns the keys by which it looks for candidates.
   *
   * @param insists keys by which it looks for candidates, however many hold them
   */
  public long[] update(
      List<MoveUnit> before, List<MoveUnit> after, LongPredicate insists, ProbeScope probeScope) {
    long[] had = MoveUnit.keysOf(before);
    long[] has = after == before ? had : MoveUnit.keysOf(after);
    int rank = rank(after);
    boolean reranked = rank != rank(before);
    LongArrayList probing = new LongArrayList(0);
    for (int i = 0, j = 0; i < had.length || j < has.length; ) {
      int order = i == had.length ? 1 : j == has.length ? -1 : Long.compare(had[i], has[j]);
      long key = order < 0 ? had[i] : has[j];
      int probes =
          order < 0
              ? 0
              : probes(
                  insists.test(key),
                  probeScope == ProbeScope.ALL || (order > 0 && probeScope == ProbeScope.NEW));
      if (order != 0 || probes != 0 || reranked) {
        send(
            key,
            order < 0 ? Operation.REMOVE : order > 0 ? Operation.ADD : Operation.UPSERT,
            probes,
            rank);
      }
      if (probes != 0) {
        probing.add(key);
      }
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return probing.toLongArray();
  }

  /** Posts the same news of each key, and looks for candidates only by those that it insists on. */
  public void sendAll(Operation operation, long[] keys, int rank, LongPredicate insists) {
    for (long key : keys) {
      send(key, operation, probes(insists.test(key), false), rank);
    }
  }

  private int probes(boolean insists, boolean ifRare) {
    return context.rescoring()
        ? 0
        : insists ? PROBE_IF_RARE | PROBE_ALWAYS : ifRare ? PROBE_IF_RARE : 0;
  }

  private void send(long key, Operation operation, int probes, int rank) {
    if (context.settings().placement() == InferenceSettings.PlacementStrategy.EDGES) {
      ByteWriter out = exchange.send(MessageChannels.KEY_UPDATES, key).key(entity);
      out.varint(operation.ordinal() | probes | rank << FLAGS)
          .fixed(signature, EntitySignature.BYTES);
      if (probes != 0) {
        out.fixed32(Long.hashCode(center));
      }
    }
  }
}
