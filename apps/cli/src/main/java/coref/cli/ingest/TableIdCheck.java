package coref.cli.ingest;

import coref.batch.options.InputOptions;
import coref.batch.tables.IdCollisionDetector;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.TableSample;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Makes sure, before anything is sent, that no row of a command's tables takes the place of
 * another: of the same table, of another one, or of a stranger in the service.
 */
final class TableIdCheck {
  /** The samples of so many tables are kept from the first reading. Others are read again. */
  private static final int MAX_SAMPLES = 64;

  private final InputOptions input;
  private final List<InputFile> tables;
  private final IdCollisionDetector collisions;
  private final Map<InputFile, TableSample> samples = new LinkedHashMap<>();

  TableIdCheck(InputOptions input, List<InputFile> tables) {
    this.input = input;
    this.tables = tables;
    this.collisions = IdCollisionDetector.alsoWithinEach(tables);
  }

  /** Takes the rows of a table, as they are first read. */
  Consumer<Mention> rowsOf(InputFile table) {
    int index = tables.indexOf(table);
    Consumer<Mention> compare = row -> collisions.add(index, row);
    return samples.size() < MAX_SAMPLES
        ? compare.andThen(samples.computeIfAbsent(table, absent -> new TableSample())::add)
        : compare;
  }

  /** Call it once all tables have been read. */
  void requireDistinct() {
    while (collisions.nextPass()) {
      for (int i = 0; i < tables.size(); i++) {
        int index = i;
        input.read(tables.get(i), note -> {}, row -> collisions.add(index, row));
      }
    }
    if (collisions.isWithinOneTable()) {
      throw new BadInputException(
          collisions.describe().orElseThrow()
              + ". Only one row of each id would be resolved: give each its own id with --map"
              + " id=A+B, or tell the newest by a column \"revision\"");
    }
    input.requireNoCollisions(collisions.describe());
  }

  void requireNoStrangers(CorefClient client, Consumer<String> notes)
      throws IOException, InterruptedException {
    for (InputFile table : tables) {
      try {
        long erased = 0;
        long strangers = 0;
        for (byte[] sample : sampleOf(table).bodies()) {
          CorefClient.Load found = client.beginLoad(sample);
          erased = Math.max(erased, found.erased());
          strangers = Math.max(strangers, found.strangers());
        }
        if (strangers > 0) {
          notes.accept(
              "%s: at least %d of its ids name someone else already. Without a higher revision, those rows become conflicts"
                  .formatted(table, strangers));
        }
        if (erased > 0) {
          notes.accept(
              "%s: at least %d of its rows have erased ids, and stay erased"
                  .formatted(table, erased));
        }
      } catch (ErrorResponseException e) {
        if (!e.is(409)) {
          throw e;
        }
        throw new BadInputException(
            ("%s: %s. Pass --source with a new name to keep both, or --shared-ids if these rows are"
                    + " to replace those")
                .formatted(table, e.problem().path("detail").asText()));
      }
    }
  }

  private TableSample sampleOf(InputFile table) {
    TableSample sample = samples.remove(table);
    if (sample == null) {
      sample = new TableSample();
      input.read(table, note -> {}, sample::add);
    }
    return sample;
  }
}
