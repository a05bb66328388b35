package coref.cli.ingest;

import coref.client.IngestClient;
import coref.client.LineKind;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;

/**
 * The lines of delta files, with the relations that their parties are to have. After those of the
 * {@code last} file come the stored mentions whose relations change.
 */
record DeltaLines(FileLines parties, DeltaRelations relations, InputFile last)
    implements IngestClient.LineFormat {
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
          Mention party = MentionJson.parse(line, 0, line.length);
          lines.accept(MentionJson.toBytes(relations.completed(party)), number);
        });
    if (file.equals(last)) {
      for (Mention other : relations.rewritten()) {
        lines.accept(MentionJson.toBytes(other), 0);
      }
    }
  }
}
