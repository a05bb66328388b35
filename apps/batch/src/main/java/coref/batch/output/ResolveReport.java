package coref.batch.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.dataflow.Counters;
import coref.inference.batch.BatchJob;
import coref.inference.batch.SuspectedFalseMerge;
import coref.inference.context.CounterNames;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ResolutionState;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;

/** What {@code --report} writes. See docs/commands.md. */
public final class ResolveReport {
  private static final int SUSPECTS = 20;

  private ResolveReport() {}

  /** The conflicts are streamed, since there may be as many as there are mentions. */
  public static void write(BatchJob job, Iterator<Mention> conflicts, OutputStream out)
      throws IOException {
    ResolutionState resolution = job.resolution();
    JsonGenerator json = new ObjectMapper().createGenerator(out).useDefaultPrettyPrinter();
    json.writeStartObject();
    json.writeNumberField("mentions", resolution.mentions());
    json.writeNumberField("entities", resolution.entities());
    json.writeNumberField("score", resolution.score());
    json.writeStringField("model", resolution.model().version());
    json.writeNumberField("rounds", job.rounds().size());
    json.writeNumberField("proposals", job.totals().get(CounterNames.PROPOSALS));
    json.writeNumberField("accepted", job.totals().get(CounterNames.ACCEPTED));
    json.writeNumberField("moved_mentions", job.totals().get(CounterNames.MOVED_MENTIONS));
    json.writePOJOField("by_round", job.rounds().stream().map(Counters::sums).toList());
    json.writeArrayFieldStart("suspects");
    for (SuspectedFalseMerge suspect : job.suspectedFalseMerges(SUSPECTS)) {
      json.writeStartObject();
      json.writeStringField("entity", EntityIds.format(suspect.entity()));
      json.writeNumberField("size", suspect.size());
      json.writeNumberField("discord", Math.round(100 * suspect.contradictionRate()) / 100.0);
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
