package coref.batch.spark;

import coref.batch.options.InputOptions;
import coref.batch.tables.IdCollisionDetector;
import coref.dataflow.codec.Hashes;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/**
 * Makes every input splittable. A task holds all that it reads, so it must be able to read just its
 * share. Tables and gzipped files are therefore first streamed into NDJSON, one task for each file.
 */
final class SparkInputs {
  /**
   * @param notes for the user, on how the table was read
   */
  private record ConvertedInput(InputFile ndjson, List<String> notes) implements Serializable {}

  /**
   * The rows that have one id and revision, or one id: the range of their tables, and of the hashes
   * of their bodies, or names.
   */
  private record Rows(int firstTable, int lastTable, long leastBody, long greatestBody)
      implements Serializable {
    Rows plus(Rows other) {
      return new Rows(
          Math.min(firstTable, other.firstTable),
          Math.max(lastTable, other.lastTable),
          Math.min(leastBody, other.leastBody),
          Math.max(greatestBody, other.greatestBody));
    }

    boolean collide() {
      return firstTable != lastTable && leastBody != greatestBody;
    }
  }

  /** A task reads this much of a table at a time, to look for ids that overlap. */
  private static final long RANGE_BYTES = 32 << 20;

  private static final long ANY_REVISION = Long.MIN_VALUE;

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
            (options.isReadInRanges(file) && !options.namesSource() ? ndjson : others).add(file));
    if (others.isEmpty()) {
      return ndjson;
    }
    spark.setJobDescription("Convert the inputs to NDJSON");
    List<ConvertedInput> converted =
        spark
            .parallelize(others, others.size())
            .map(file -> convert(file, options, staging))
            .collect();
    Map<Integer, InputFile> tables = new HashMap<>();
    for (int i = 0; i < converted.size(); i++) {
      ndjson.add(converted.get(i).ndjson);
      converted.get(i).notes.forEach(notes);
      if (options.formatOf(others.get(i)).isPresent() && converted.get(i).ndjson.size() > 0) {
        tables.put(i, converted.get(i).ndjson);
      }
    }
    if (tables.size() > 1 && !options.sharesIds()) {
      options.requireNoCollisions(collisions(spark, tables, others));
    }
    return ndjson;
  }

  /** What {@link IdCollisionDetector} does in one process. */
  private static Optional<String> collisions(
      JavaSparkContext spark, Map<Integer, InputFile> tables, List<InputFile> names) {
    List<Tuple2<Integer, MentionInput>> ranges = new ArrayList<>();
    tables.forEach(
        (table, file) -> {
          int parts = (int) (1 + file.size() / RANGE_BYTES);
          for (int i = 0; i < parts; i++) {
            int part = i;
            ranges.add(
                new Tuple2<>(
                    table,
                    (unused, one, consumer) ->
                        new FileMentionInput(List.of(file)).read(part, parts, consumer)));
          }
        });
    spark.setJobDescription("Look for ids that overlap");
    JavaPairRDD<Tuple2<String, Long>, Rows> colliding =
        spark
            .parallelize(ranges, ranges.size())
            .flatMapToPair(range -> rows(range._1(), range._2()).iterator())
            .reduceByKey(Rows::plus)
            .filter(id -> id._2().collide());
    long count = colliding.map(id -> id._1()._1()).distinct().count();
    if (count == 0) {
      return Optional.empty();
    }
    Tuple2<Tuple2<String, Long>, Rows> example = colliding.first();
    Rows rows = example._2();
    return Optional.of(
        IdCollisionDetector.describe(
            count, example._1()._1(), names.get(rows.firstTable), names.get(rows.lastTable)));
  }

  private static List<Tuple2<Tuple2<String, Long>, Rows>> rows(int table, MentionInput range) {
    List<Tuple2<Tuple2<String, Long>, Rows>> rows = new ArrayList<>();
    range.read(
        0,
        1,
        mention -> {
          long body = IdCollisionDetector.bodyHash(mention);
          rows.add(
              new Tuple2<>(
                  new Tuple2<>(mention.id(), mention.revision()),
                  new Rows(table, table, body, body)));
          long name = Hashes.of(mention.name());
          rows.add(
              new Tuple2<>(
                  new Tuple2<>(mention.id(), ANY_REVISION), new Rows(table, table, name, name)));
        });
    return rows;
  }

  private static ConvertedInput convert(InputFile file, InputOptions options, StagedOutput staging)
      throws IOException {
    List<String> notes = new ArrayList<>();
    MentionInput input = options.asSource(List.of(file), notes::add);
    InputFile ndjson =
        staging.write(
            out ->
                input.read(
                    0,
                    1,
                    (Mention mention) -> {
                      try {
                        out.write(MentionJson.toBytes(mention));
                        out.write('\n');
                      } catch (IOException e) {
                        throw new UncheckedIOException(e);
                      }
                    }));
    return new ConvertedInput(ndjson, notes);
  }
}
