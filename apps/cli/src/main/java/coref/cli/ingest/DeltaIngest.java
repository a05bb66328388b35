package coref.cli.ingest;

import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.IngestClient;
import coref.client.LineKind;
import coref.client.TableLoad;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Sends delta files, and the stored mentions whose relations they change. */
final class DeltaIngest {
  /** What deltas whose ids have no source are fenced under. */
  private static final String NO_SOURCE = "ids without a source";

  private final List<InputFile> files;
  private final CorefClient client;
  private final IngestClient ingestClient;
  private final DeltaRelations relations;

  DeltaIngest(
      List<InputFile> files, CorefClient client, IngestClient ingestClient, boolean sharesIds) {
    this.files = files;
    this.client = client;
    this.ingestClient = ingestClient;
    this.relations = new DeltaRelations(new StoredRecords(client), sharesIds);
  }

  /**
   * As a replacement does, it first keeps out the rows of an earlier command that it has not seen.
   * Returns notes for the user.
   *
   * @param reading gives a silent reading of the files
   */
  List<String> plan(
      Function<InputObserver, FileLines> reading, TableLoad load, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    FileLines heard = reading.apply(relations);
    for (InputFile file : files) {
      heard.read(file, (line, number) -> {});
    }
    load.beginReplacing(relations.source().isEmpty() ? NO_SOURCE : relations.source(), null);
    Barrier.awaitHeld(client, failures);
    relations.plan(
        ids -> {
          send(
              reading.apply(InputObserver.NONE),
              it -> Optional.of(it).filter(party -> ids.contains(party.id())));
          Barrier.awaitHeld(client, failures);
        });
    return relations.notes();
  }

  /** Returns the ids of the relations that it has deleted. The deleted parties are left. */
  Set<String> send(FileLines parties) throws IOException, InterruptedException {
    send(parties, party -> Optional.of(relations.completed(party)));
    sendStored(relations.rewritten(/* ofDeleted= */ false));
    sendStored(relations.rewritten(/* ofDeleted= */ true));
    return relations.deletedRelations();
  }

  private void send(FileLines parties, Function<Mention, Optional<Mention>> change)
      throws IOException, InterruptedException {
    ingestClient.send(
        files,
        new IngestClient.LineFormat() {
          @Override
          public LineKind kindOf(InputFile file) {
            return LineKind.ROWS;
          }

          @Override
          public void read(InputFile file, IngestClient.LineConsumer lines)
              throws IOException, InterruptedException {
            parties.read(
                file,
                (line, number) -> {
                  Optional<Mention> sent = change.apply(MentionJson.parse(line, 0, line.length));
                  if (sent.isPresent()) {
                    lines.accept(MentionJson.toBytes(sent.get()), number);
                  }
                });
          }
        });
  }

  private void sendStored(List<Mention> mentions) throws IOException, InterruptedException {
    ingestClient.send(
        "the stored mentions whose relations change",
        LineKind.ROWS,
        lines -> {
          for (int i = 0; i < mentions.size(); i++) {
            lines.accept(MentionJson.toBytes(mentions.get(i)), i + 1);
          }
        });
  }
}
