package coref.inference.rounds;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.rows.Tables;
import coref.inference.stage.Rows;
import coref.model.Hashes;
import coref.model.Model;
import java.io.Serializable;

/**
 * What every stage of a round is told.
 *
 * @param rescoring whether these are the tables that a refit is filling, which nobody reads yet
 * @param looking whether the epoch's new entities look for candidates before the key index lists
 *     them. Most are gone after the first round, and so never have to be listed
 */
record Context(
    long epoch,
    int round,
    Settings settings,
    Models models,
    String modelAddress,
    int generation,
    boolean rescoring,
    boolean looking)
    implements Serializable {

  Context(
      long epoch,
      int round,
      Settings settings,
      Models models,
      String modelAddress,
      int generation,
      boolean rescoring) {
    this(epoch, round, settings, models, modelAddress, generation, rescoring, false);
  }

  Context withLooking(boolean looking) {
    return new Context(
        epoch, round, settings, models, modelAddress, generation, rescoring, looking);
  }

  /** Whether the key index lists the entity. */
  boolean lists(StoredEntity entity) {
    return !looking || entity.published();
  }

  Context nextRound() {
    return new Context(
        epoch, round + 1, settings, models, modelAddress, generation, rescoring, looking);
  }

  Model model() {
    return models.load(modelAddress);
  }

  Tables tables() {
    return Tables.of(generation);
  }

  /** Randomness that is the same whenever, and wherever, this round meets the key. */
  long seed(long key) {
    return Hashes.of(Hashes.of(settings.seed(), key), Hashes.of(epoch, round));
  }

  StoredEntity entity(long id, byte[] row, Model model) {
    return new StoredEntity(id, row, model, epoch);
  }

  /** The entity at its home, or null. */
  StoredEntity load(long id, Rows home, Model model) {
    byte[] row = home.get(tables().entities(), id);
    return row == null ? null : entity(id, row, model);
  }
}
