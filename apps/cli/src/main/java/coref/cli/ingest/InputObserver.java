package coref.cli.ingest;

import coref.model.mentions.Mention;

/** Hears what an input has, in its order. */
interface InputObserver {
  InputObserver NONE = new InputObserver() {};

  /** Lines of NDJSON that are sent as they stand, without a source or a check, are not told. */
  default void mention(Mention mention) {}

  default void deletion(String id) {}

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
    };
  }
}
