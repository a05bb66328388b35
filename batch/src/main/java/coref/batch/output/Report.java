package coref.batch.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.batch.BatchJob;
import coref.inference.batch.Suspect;
import coref.inference.context.Counts;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Ids;
import coref.inference.schema.Resolution;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;

/** What {@code --report} writes. See docs/inference.md. */
public final class Report {
  private static final int SUSPECTS = 20;

  private Report() {}

  /** The conflicts are streamed, since there may be as many as there are mentions. */
  public static void write(BatchJob job, Iterator<Mention> conflicts, OutputStream out)
      throws IOException {
    Resolution resolution = job.resolution();
    JsonGenerator json = new ObjectMapper().createGenerator(out).useDefaultPrettyPrinter();
    json.writeStartObject();
    json.writeNumberField("mentions", resolution.mentions());
    json.writeNumberField("entities", resolution.entities());
    json.writeNumberField("score", resolution.score());
    json.writeStringField("model", resolution.model().version());
    json.writeNumberField("rounds", job.rounds().size());
    json.writeNumberField("proposals", job.totals().get(Counts.PROPOSALS));
    json.writeNumberField("accepted", job.totals().get(Counts.ACCEPTED));
    json.writeNumberField("moved_mentions", job.totals().get(Counts.MOVED_MENTIONS));
    json.writePOJOField("by_round", job.rounds().stream().map(Tally::sums).toList());
    json.writeArrayFieldStart("suspects");
    for (Suspect suspect : job.suspects(SUSPECTS)) {
      json.writeStartObject();
      json.writeStringField("entity", Ids.format(suspect.entity()));
      json.writeNumberField("size", suspect.size());
      json.writeNumberField("discord", Math.round(100 * suspect.discord()) / 100.0);
      json.writePOJOField("names", suspect.names());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("conflicts");
    while (conflicts.hasNext()) {
      json.writeRawValue(new String(MentionJson.toBytes(conflicts.next()), StandardCharsets.UTF_8));
    }
    json.writeEndArray();
    json.writeEndObject();
    json.flush();
  }
}
