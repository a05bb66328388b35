package coref.distributor.rebuild;

import coref.dataflow.codec.ByteReader;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.Mention;
import coref.store.restore.StagedChunk;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** Uploaded chunks of one kind, divided among the shards. As a source, they hold mentions. */
record StagedChunkInput(List<StagedChunk> chunks) implements MentionInput {
  @Override
  public void read(int part, int parts, Consumer<Mention> consumer) {
    forEachLine(part, parts, in -> consumer.accept(Mention.readFrom(in)));
  }

  /** The reader has to take exactly one line. */
  void forEachLine(int part, int parts, Consumer<ByteReader> reader) {
    for (int i = part; i < chunks.size(); i += parts) {
      try {
        ByteReader in =
            new ByteReader(chunks.get(i).read(TaskEnvironment.current().storage().blobs()));
        while (in.hasMore()) {
          reader.accept(in);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
