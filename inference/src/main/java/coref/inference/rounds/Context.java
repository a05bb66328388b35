package coref.inference.rounds;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.rows.Tables;
import coref.inference.stage.Rows;
import coref.model.Hashes;
import coref.model.Model;
import java.io.Serializable;

/** What every stage of a round is told. */
record Context(
    long epoch,
    int round,
    Settings settings,
    Models models,
    String modelAddress,
    int generation,
    Mode mode)
    implements Serializable {

  /** How entities use the key index. */
  enum Mode {
    /** It lists every entity, and those that change look for candidates. */
    LISTING,
    /** It is only read, by new mentions that look for old entities to join. */
    ATTACHING,
    /** It lists every entity, and none looks: a refit is filling tables that nobody reads yet. */
    RESCORING
  }

  Context with(Mode mode) {
    return new Context(epoch, round, settings, models, modelAddress, generation, mode);
  }

  /** For a search that ends after its first sampling, and carries the rest over. */
  Context withoutRounds() {
    return new Context(epoch, settings.rounds(), settings, models, modelAddress, generation, mode);
  }

  Context nextRound() {
    return new Context(epoch, round + 1, settings, models, modelAddress, generation, mode);
  }

  boolean attaching() {
    return mode == Mode.ATTACHING;
  }

  boolean rescoring() {
    return mode == Mode.RESCORING;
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
