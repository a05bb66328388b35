package coref.inference.context;

import coref.inference.sampler.SamplerSettings;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.io.Serializable;

/**
 * How an epoch searches.
 *
 * @param rounds the most rounds in one epoch; what is left then is carried to the next
 * @param sliceMentions how many of a shard's mentions one pass of a refit or a rebuild may rescore
 * @param fullMentions how many mentions for each shard fill an epoch of a load
 * @param taskBytes how much one task may hold in memory; see {@link ShardOverflowException}
 * @param fitBytes how much of the distributor's heap a fit may take. Its sample shrinks to suit
 * @param workerHeapBytes how much of its heap a worker has for a task that cannot be divided
 * @param idSalt zero if the tables know every entity id that was ever served. Otherwise a number
 *     that sets the ids of this history apart from those of the one that was lost
 */
@RecordBuilder
public record InferenceSettings(
    long seed,
    SamplerSettings samplerSettings,
    PlacementStrategy placement,
    int rounds,
    long sliceMentions,
    long fullMentions,
    long taskBytes,
    long fitBytes,
    long workerHeapBytes,
    long idSalt)
    implements Serializable, InferenceSettingsBuilder.With {

  /** Sampling an entity takes about this many times the bytes of its row. */
  private static final int ENTITY_EXPANSION = 8;

  /** Indexing a moved entity's values takes about 26 times the bytes of its row. Leave room. */
  private static final int MOVE_EXPANSION = 64;

  /**
   * Summaries, their copies and their terms take at worst about this many times the text's bytes.
   */
  private static final int TEXT_EXPANSION = 16;

  /** Rewriting an entity, with all its copies, ran out of memory at 17 times its row. */
  private static final int REWRITE_EXPANSION = 24;

  private static final int MIN_PROLIFIC_BYTES = 128 << 10;

  /** A base does not attach first and sends less, so a pass takes this many times the mentions. */
  public static final double BASE_PASS_FACTOR = 1.6;

  public static final InferenceSettings STANDARD =
      new InferenceSettings(
          0, SamplerSettings.STANDARD, PlacementStrategy.EDGES, 12, 50_000, 512 << 20);

  /** With epochs, fits and chains of any size. */
  public InferenceSettings(
      long seed,
      SamplerSettings samplerSettings,
      PlacementStrategy placement,
      int rounds,
      long sliceMentions,
      long taskBytes) {
    this(
        seed,
        samplerSettings,
        placement,
        rounds,
        sliceMentions,
        Integer.MAX_VALUE,
        taskBytes,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        0);
  }

  /**
   * How entities are assigned to workers. Anything but {@link #EDGES} is a baseline, and keeps no
   * blocking index.
   */
  public enum PlacementStrategy {
    /** By name at first, then in super-entities along scored edges. */
    EDGES,
    /** By name at first, then at random: no super-entities. */
    NAMES,
    /** At random in every round, as in the paper. */
    RANDOM
  }

  /** Whether this many mentions fill an epoch. */
  public boolean isFull(long mentions, int shards) {
    return mentions >= fullMentions * shards;
  }

  /** The number of passes for this many mentions, so that no pass is much more than full. */
  public int passes(long mentions, int shards) {
    return 1 + (int) (mentions / (1.25 * fullMentions * shards));
  }

  /** An entity of this size accepts no more mentions, since a task has to unpack it whole. */
  public long entityBytes() {
    return taskBytes / ENTITY_EXPANSION;
  }

  /**
   * An entity of this size does not even take the mentions that a "same" joins to it, since the
   * heap could not hold it. That decision gives way.
   */
  public long chainBytes() {
    return Math.max(entityBytes(), workerHeapBytes / REWRITE_EXPANSION);
  }

  /**
   * A row that grows past this calls for a refit, which lists the entity among the {@link
   * coref.model.ProlificEntities} well before it is full.
   */
  public long prolificBytes() {
    return Math.max(MIN_PROLIFIC_BYTES, entityBytes() / 2);
  }

  /**
   * The largest published entity that one pass can move. One task has to rewrite all of its values
   * in the index of names, so anything more waits for a further pass or a further epoch.
   */
  public long movableBytes() {
    return taskBytes / MOVE_EXPANSION;
  }

  /** How much stored text one task may summarize, in a slice of a refit or of a rebuild. */
  public long textBytes() {
    return taskBytes / TEXT_EXPANSION;
  }
}
