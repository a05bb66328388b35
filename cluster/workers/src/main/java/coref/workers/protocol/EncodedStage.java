package coref.workers.protocol;

import coref.dataflow.Stage;

/** A serialized stage, and what a worker has to know to schedule it before it has read that. */
public record EncodedStage(boolean waitsForStorage, boolean needsMail, byte[] code) {
  public static EncodedStage of(Stage stage) {
    return new EncodedStage(stage.waitsForStorage(), stage.needsMail(), ObjectCodec.write(stage));
  }

  public Stage decode() {
    return ObjectCodec.read(code, Stage.class);
  }
}
