package coref.cli.ingest;

import coref.batch.registers.Edge;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;

/** Hears what an input has, in its order. */
interface InputObserver {
  InputObserver NONE = new InputObserver() {};

  /** Lines of NDJSON that are sent as they stand, without a source or a check, are not told. */
  default void mention(Mention mention) {}

  default void deletion(String id) {}

  /** Comes at the end of a table, with the relations that it has changed if it is a delta. */
  default void changedRelations(Map<String, List<Edge>> byId) {}

  default InputObserver and(InputObserver other) {
    InputObserver first = this;
    return new InputObserver() {
      @Override
      public void mention(Mention mention) {
        first.mention(mention);
        other.mention(mention);
      }

      @Override
      public void deletion(String id) {
        first.deletion(id);
        other.deletion(id);
      }

      @Override
      public void changedRelations(Map<String, List<Edge>> byId) {
        first.changedRelations(byId);
        other.changedRelations(byId);
      }
    };
  }
}
