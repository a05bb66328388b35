package coref.batch.spark;

import coref.batch.options.InputOptions;
import coref.batch.tables.IdCollisionDetector;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.stages.admission.MentionInput;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.spark.api.java.JavaSparkContext;

/**
 * Makes every input splittable. A task holds all that it reads, so it must be able to read just its
 * share. Tables and gzipped files are therefore first streamed into NDJSON, one task for each file.
 */
final class SparkInputs {
  /** How many mentions in all go to the driver, to find tables whose ids overlap. */
  private static final int ID_SAMPLE = 20_000;

  /**
   * @param notes for the user, on how the table was read
   * @param sample the mentions whose ids have the least hashes, and so the same ids in every table
   */
  private record ConvertedInput(InputFile ndjson, List<String> notes, List<byte[]> sample)
      implements Serializable {}

  private SparkInputs() {}

  /** Returns files of plain NDJSON, of which the new ones are in the output's staging folder. */
  static List<InputFile> asNdjson(
      JavaSparkContext spark,
      List<InputFile> files,
      InputOptions options,
      StagedOutput staging,
      Consumer<String> notes) {
    List<InputFile> ndjson = new ArrayList<>();
    List<InputFile> others = new ArrayList<>();
    files.forEach(
        file ->
            (options.formatOf(file).isEmpty() && FileMentionInput.isSplittable(file)
                    ? ndjson
                    : others)
                .add(file));
    if (others.isEmpty()) {
      return ndjson;
    }
    int sampleSize = Math.max(1, ID_SAMPLE / others.size());
    spark.setJobDescription("Convert the inputs to NDJSON");
    List<ConvertedInput> converted =
        spark
            .parallelize(others, others.size())
            .map(file -> convert(file, options, staging, sampleSize))
            .collect();
    IdCollisionDetector collisions = new IdCollisionDetector(others);
    for (int i = 0; i < converted.size(); i++) {
      ndjson.add(converted.get(i).ndjson);
      converted.get(i).notes.forEach(notes);
      for (byte[] line : converted.get(i).sample) {
        collisions.add(i, MentionJson.parse(line, 0, line.length));
      }
    }
    options.requireNoCollisions(collisions);
    return ndjson;
  }

  private static ConvertedInput convert(
      InputFile file, InputOptions options, StagedOutput staging, int sampleSize)
      throws IOException {
    List<String> notes = new ArrayList<>();
    TreeMap<Long, byte[]> sample = new TreeMap<>();
    int sampled = options.formatOf(file).isPresent() ? sampleSize : 0;
    MentionInput input = options.asSource(List.of(file), notes::add);
    InputFile ndjson =
        staging.write(
            out ->
                input.read(
                    0,
                    1,
                    (Mention mention) -> {
                      byte[] line = MentionJson.toBytes(mention);
                      sample.put(Hashes.of(mention.id()), line);
                      if (sample.size() > sampled) {
                        sample.pollLastEntry();
                      }
                      try {
                        out.write(line);
                        out.write('\n');
                      } catch (IOException e) {
                        throw new UncheckedIOException(e);
                      }
                    }));
    return new ConvertedInput(ndjson, notes, new ArrayList<>(sample.values()));
  }
}
