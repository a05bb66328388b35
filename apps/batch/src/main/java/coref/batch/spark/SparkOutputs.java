package coref.batch.spark;

import coref.batch.output.AssignmentFormat;
import coref.batch.spark.HadoopFiles.HadoopFile;
import coref.inference.batch.BatchJob;
import coref.inference.batch.BatchJob.RowConsumer;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.spark.ShardState;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterators;
import java.util.stream.StreamSupport;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;

/** Reads the results from the shards. The assignment never passes through the driver. */
final class SparkOutputs {
  private SparkOutputs() {}

  /** Writes one file for each shard, in their order. */
  static List<HadoopFile> writeParts(
      JavaRDD<ShardState> shards,
      ResolutionState resolution,
      AssignmentFormat format,
      boolean withConfidence,
      StagedOutput output) {
    int generation = resolution.generation();
    return shards
        .map(
            shard ->
                output.write(
                    out -> format.write(row -> read(shard, generation, row), withConfidence, out)))
        .collect();
  }

  private static void read(ShardState state, int generation, RowConsumer row) throws IOException {
    state.run(
        (shard, exchange, counters) ->
            BatchJob.forEachRow(new ShardLookup(shard, InferenceTables.of(generation)), row));
  }

  /** Has one task stream the parts, which are TSV, into a single file. */
  static HadoopFile merge(
      JavaSparkContext spark,
      List<HadoopFile> parts,
      AssignmentFormat format,
      boolean withConfidence,
      StagedOutput output) {
    List<HadoopFile> all = new ArrayList<>(parts);
    return spark
        .parallelize(List.of(0), 1)
        .map(any -> output.write(out -> format.write(row -> read(all, row), withConfidence, out)))
        .first();
  }

  private static void read(List<HadoopFile> parts, RowConsumer row) throws IOException {
    for (HadoopFile part : parts) {
      try (BufferedReader lines =
          new BufferedReader(new InputStreamReader(part.open(0), StandardCharsets.UTF_8))) {
        for (String line; (line = lines.readLine()) != null; ) {
          String[] cells = line.split("\t", 0);
          row.accept(cells[0], cells[1], cells.length > 2 ? Double.valueOf(cells[2]) : null);
        }
      }
    }
  }

  /** The mentions that lost a conflict. The driver holds one shard's at a time. */
  static Iterator<Mention> conflicts(JavaRDD<ShardState> shards, ResolutionState resolution) {
    if (resolution.conflicts() == 0) {
      return Collections.emptyIterator();
    }
    Iterator<byte[]> rows = shards.flatMap(SparkOutputs::conflictRows).toLocalIterator();
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(rows, 0), false)
        .map(ShardLookup::mentionOf)
        .iterator();
  }

  private static Iterator<byte[]> conflictRows(ShardState state) throws IOException {
    List<byte[]> rows = new ArrayList<>();
    state.run(
        (shard, exchange, counters) ->
            shard.scan(InferenceTables.CONFLICTS, (key, row) -> rows.add(row)));
    return rows.iterator();
  }
}
