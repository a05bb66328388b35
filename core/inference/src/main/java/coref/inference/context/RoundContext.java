package coref.inference.context;

import coref.dataflow.RowReader;
import coref.dataflow.codec.Hashes;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.model.Model;
import java.io.Serializable;
import java.util.function.LongPredicate;

/** The parameters that every stage of a round is given. */
public record RoundContext(
    long epoch,
    int round,
    InferenceSettings settings,
    ModelStore models,
    String modelAddress,
    int generation,
    BlockingMode mode,
    Marks marks)
    implements Serializable {

  /** For what the search may mark mentions. Any mark calls for another epoch. */
  public enum Marks {
    ANY,
    /** The same, but the marks of a large expansion are only queued, and call for nothing yet. */
    QUEUING_LARGE,
    /** Those of every expansion are only queued. */
    QUEUING_ALL,
    /** Only for a step of a merge, and not to expand their sub-entity. */
    TRANSFERS,
    NONE;

    public boolean allowExpansions() {
      return this != TRANSFERS && this != NONE;
    }
  }

  public RoundContext(
      long epoch,
      int round,
      InferenceSettings settings,
      ModelStore models,
      String modelAddress,
      int generation,
      BlockingMode mode) {
    this(epoch, round, settings, models, modelAddress, generation, mode, Marks.ANY);
  }

  /** How entities use the blocking index. */
  public enum BlockingMode {
    /** It lists every entity, and those that change look for candidates. */
    INDEXING,
    /**
     * The same for a base, where each epoch's entities meet those of all earlier names. Unlikely
     * pairs are dropped sooner. See journal/a-base-of-1000-parts.md.
     */
    INDEXING_STRICTLY,
    /** It is only read, by new mentions that look for old entities to join. */
    ATTACHING,
    /**
     * It lists every entity, but none looks for candidates: a refit is filling tables that nobody
     * reads yet.
     */
    RESCORING
  }

  /** For the epoch after this resolution, under its model. */
  public static RoundContext after(
      ResolutionState previous, InferenceSettings settings, ModelStore models) {
    return new RoundContext(
        previous.epoch() + 1,
        0,
        settings,
        models,
        previous.model().address(),
        previous.generation(),
        BlockingMode.INDEXING);
  }

  /** Whether one task could not index all values of this row's entity under another id. */
  private boolean isTooLargeToMove(long id, byte[] row) {
    return row.length > settings.movableBytes()
        || (model().hasProlificEntities()
            && entity(id, row, model()).indexedBytes() > settings.movableBytes());
  }

  /**
   * Whether it has to join another entity in steps. What is not published is not indexed yet.
   * Decided mentions take no step, so once they could fill one the rest moves at once.
   */
  public boolean movesInSteps(long id, byte[] row) {
    if (!isTooLargeToMove(id, row)) {
      return false;
    }
    StoredEntity entity = entity(id, row, model());
    return entity.published() && entity.mentionsPerStep() > entity.summary().constraintEnds();
  }

  public RoundContext with(BlockingMode mode) {
    return new RoundContext(epoch, round, settings, models, modelAddress, generation, mode, marks);
  }

  public RoundContext with(Marks marks) {
    return new RoundContext(epoch, round, settings, models, modelAddress, generation, mode, marks);
  }

  /** For a search that ends after its first sampling, and carries the rest over. */
  public RoundContext withoutRounds() {
    return new RoundContext(
        epoch, settings.rounds(), settings, models, modelAddress, generation, mode, marks);
  }

  public RoundContext nextRound() {
    return new RoundContext(
        epoch, round + 1, settings, models, modelAddress, generation, mode, marks);
  }

  public boolean attaching() {
    return mode == BlockingMode.ATTACHING;
  }

  public boolean pairsStrictly() {
    return mode == BlockingMode.INDEXING_STRICTLY;
  }

  public boolean rescoring() {
    return mode == BlockingMode.RESCORING;
  }

  /** False while no mention is resolved, and so no entity exists. */
  public boolean hasModel() {
    return modelAddress != null;
  }

  public Model model() {
    return models.load(modelAddress);
  }

  public InferenceTables tables() {
    return InferenceTables.of(generation);
  }

  /**
   * A random seed that depends on the round and the key alone, so that a task which is run again
   * draws the same.
   */
  public long seed(long key) {
    return Hashes.of(Hashes.of(settings.seed(), key), Hashes.of(epoch, round));
  }

  /** A new id in the neighbour's bucket, drawn with the key's {@link #seed}. */
  public long allocateId(long neighbour, long key, LongPredicate claim) {
    return settings.idSalt() == 0
        ? EntityIds.allocate(neighbour, seed(key), claim)
        : EntityIds.allocateLong(neighbour, Hashes.of(seed(key), settings.idSalt()), claim);
  }

  public StoredEntity entity(long id, byte[] row, Model model) {
    return new StoredEntity(id, row, model, epoch);
  }

  /** The entity at its home, or null. */
  public StoredEntity load(long id, RowReader home, Model model) {
    byte[] row = home.get(tables().entities(), id);
    return row == null ? null : entity(id, row, model);
  }
}
