package coref.workers.protocol;

import coref.dataflow.Stage;

/** A serialized stage, and what a worker has to know to schedule it before it has read that. */
public record EncodedStage(
    boolean waitsForStorage, boolean needsMail, boolean isLight, byte[] code) {
  /** Of a stage that is light, or waits for the storage. */
  public static final int OVERLAPPED_TASKS_PER_CORE = 6;

  public static EncodedStage of(Stage stage) {
    return new EncodedStage(
        stage.waitsForStorage(), stage.needsMail(), stage.isLight(), ObjectCodec.write(stage));
  }

  public Stage decode() {
    return ObjectCodec.read(code, Stage.class);
  }
}
