package coref.inference.blocking;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.subentities.KeyNumbering;
import coref.inference.subentities.MoveUnit;
import coref.model.factors.EntitySignature;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Tells the blocking index how an entity's keys have changed, and under which keys the entity looks
 * for candidates (it <i>probes</i> them).
 *
 * @param center of the super-entity that it was just sampled in, whose members have been compared
 *     already
 * @param signature the entity's {@link EntitySignature}. The index keeps the last one sent under
 *     each key, which may describe an earlier state of the entity
 */
public record BlockingKeyUpdates(
    RoundContext context, Exchange exchange, long entity, long center, int signature) {
  /** The {@link #rank} of 64 mentions. */
  static final int VERY_LARGE_RANK = rank(64);

  /** Stands for all keys of an entity in a list that is stored. No real key is negative. */
  private static final long EVERY_KEY = -1;

  /** A key is rare if no more entities than this hold it. */
  private static final int MAX_RARE_BLOCK_SIZE = 8;

  private static final int PROBE_IF_RARE = 4;
  private static final int PROBE_ALWAYS = 8;
  private static final int PROBE_LARGER_ONLY = 16;
  private static final int FLAGS = 5;

  /** What an entity asks of the index. */
  public enum Operation {
    ADD,
    REMOVE,
    /** List the entity under the key, if it is not listed yet. */
    UPSERT;

    private static final Operation[] ALL = values();
  }

  /** By which of its rare keys an entity looks for candidates. */
  public enum ProbeScope {
    NONE,
    NEW,
    ALL,
    /**
     * By none but those that it insists on, and only for larger entities. In a review the smaller
     * ones all have their own turn.
     */
    REVIEW
  }

  /**
   * One entity's update for one key.
   *
   * @param centerHash two bytes. If they agree by chance, one pair is not made
   */
  public record KeyUpdate(long entity, int flags, int signature, int centerHash) {
    public static final Channel<KeyUpdate> CHANNEL =
        Channel.of(
            "key_updates",
            (it, out) -> write(it.entity, it.flags, it.signature, it.centerHash, out),
            KeyUpdate::read);

    private static void write(
        long entity, int flags, int signature, int centerHash, ByteWriter out) {
      out.key(entity).varint(flags);
      if (!isRemoval(flags)) {
        out.fixed(signature, EntitySignature.BYTES);
      }
      if ((flags & PROBE_IF_RARE) != 0) {
        out.fixed(centerHash, Short.BYTES);
      }
    }

    private static KeyUpdate read(ByteReader in) {
      long entity = in.key();
      int flags = in.count();
      int signature = isRemoval(flags) ? EntitySignature.UNKNOWN : in.fixed24();
      return new KeyUpdate(
          entity, flags, signature, (flags & PROBE_IF_RARE) == 0 ? 0 : in.fixed16());
    }

    private static boolean isRemoval(int flags) {
      return (flags & 3) == Operation.REMOVE.ordinal();
    }

    public Operation operation() {
      return Operation.ALL[flags & 3];
    }

    /** Whether it looks for candidates in a block of this size. */
    public boolean probes(long holders) {
      return (flags & (holders <= MAX_RARE_BLOCK_SIZE ? PROBE_IF_RARE : PROBE_ALWAYS)) != 0;
    }

    public boolean seeksSmaller() {
      return (flags & PROBE_LARGER_ONLY) == 0;
    }

    public int rank() {
      return flags >> FLAGS;
    }
  }

  static int rank(List<MoveUnit> units) {
    long size = 0;
    for (MoveUnit unit : units) {
      size += unit.size();
    }
    return rank(size);
  }

  /**
   * 0 for a lone mention, and from there the size in powers of eight: coarse, since a change of
   * rank rewrites all of the postings. See journal/lone-mentions-travel.md.
   */
  public static int rank(long size) {
    return size <= 1 ? 0 : 1 + (Long.SIZE - 1 - Long.numberOfLeadingZeros(size)) / 3;
  }

  /**
   * Sends the difference between the entity's keys before and after. Either list of units may be
   * empty. Returns the keys that it probes, or {@link #EVERY_KEY} for all that it has.
   *
   * @param insists keys to probe however large their blocks are
   */
  public long[] update(
      List<MoveUnit> before, List<MoveUnit> after, LongPredicate insists, ProbeScope probeScope) {
    int postings = MoveUnit.countKeys(after) + (after == before ? 0 : MoveUnit.countKeys(before));
    KeyNumbering keys = new KeyNumbering(postings);
    after.forEach(unit -> keys.addAll(unit.keys()));
    int has = keys.size();
    boolean[] had = new boolean[postings];
    for (MoveUnit unit : before) {
      for (long key : unit.keys()) {
        had[keys.add(key)] = true;
      }
    }
    int rank = rank(after);
    boolean reranked = rank != rank(before);
    LongArrayList probing = new LongArrayList(0);
    for (int i = 0; i < has; i++) {
      long key = keys.key(i);
      int probes =
          probes(
              insists.test(key),
              probeScope == ProbeScope.ALL || (!had[i] && probeScope == ProbeScope.NEW));
      if (!had[i] || probes != 0 || reranked) {
        send(
            key,
            had[i] ? Operation.UPSERT : Operation.ADD,
            probes != 0 && probeScope == ProbeScope.REVIEW ? probes | PROBE_LARGER_ONLY : probes,
            rank);
      }
      if (probes != 0) {
        probing.add(key);
      }
    }
    for (int i = has; i < keys.size(); i++) {
      send(keys.key(i), Operation.REMOVE, 0, rank);
    }
    return probing.size() == has && has > 1 ? new long[] {EVERY_KEY} : probing.toLongArray();
  }

  /** The keys that {@link #update} returned for an entity, with {@link #EVERY_KEY} written out. */
  public static long[] writtenOut(long[] probing, List<MoveUnit> units) {
    return probing.length == 0
        ? probing
        : LongStream.of(probing)
            .flatMap(
                key ->
                    key == EVERY_KEY ? LongStream.of(MoveUnit.keysOf(units)) : LongStream.of(key))
            .toArray();
  }

  /** Sends one update. The key is probed only if the entity insists. */
  public void sendOne(Operation operation, long key, int rank, boolean insists) {
    send(key, operation, probes(insists, false), rank);
  }

  private int probes(boolean insists, boolean ifRare) {
    return context.rescoring()
        ? 0
        : insists ? PROBE_IF_RARE | PROBE_ALWAYS : ifRare ? PROBE_IF_RARE : 0;
  }

  private void send(long key, Operation operation, int probes, int rank) {
    if (usesIndex(context)) {
      int flags = operation.ordinal() | probes | rank << FLAGS;
      KeyUpdate.write(
          entity,
          flags,
          signature,
          (int) Hashes.of(0, center),
          exchange.begin(KeyUpdate.CHANNEL, key));
    }
  }

  /** What a stage that sends key updates has to declare. */
  public static Channels channels(RoundContext context) {
    return usesIndex(context) ? new Channels().sends(KeyUpdate.CHANNEL) : new Channels();
  }

  private static boolean usesIndex(RoundContext context) {
    return context.settings().placement() == InferenceSettings.PlacementStrategy.EDGES;
  }
}
