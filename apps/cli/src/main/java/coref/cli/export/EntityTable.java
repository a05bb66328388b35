package coref.cli.export;

import coref.batch.tables.ParquetOutput;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import coref.query.profile.BestRecord;
import coref.store.export.SpillFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Writes the best record of each entity of a slice. It groups the mentions here, since a snapshot
 * keeps only its record for the time that an export takes, and that does not list an entity's
 * mentions.
 */
final class EntityTable {
  private EntityTable() {}

  /** An entity's mentions. Of very many it keeps those whose ids have the lowest hashes. */
  private static final class Members {
    private final NavigableMap<Long, byte[]> sample = new TreeMap<>();
    private long size;

    void add(byte[] mention) {
      size++;
      sample.put(ShardLookup.keyOf(ShardLookup.idOf(mention)), mention);
      if (sample.size() > BestRecord.MAX_MENTIONS) {
        sample.pollLastEntry();
      }
    }
  }

  static void write(ChangeDownload sinceEmpty, int part, int parts, ParquetOutput table)
      throws IOException {
    int files = sinceEmpty.to().streamsPerSlice(parts);
    IntFunction<Path> file = number -> sinceEmpty.scratch().resolve("entities-" + number);
    SpillFiles grouped = new SpillFiles(files, file);
    sinceEmpty.forEachOfEntities(
        part,
        parts,
        change -> {
          ByteWriter body = new ByteWriter();
          change.mention().writeTo(body);
          grouped.add(Hashes.of(change.entity()), out -> out.string(change.entity()).bytes(body));
        });
    grouped.finish();
    for (int number = 0; number < files; number++) {
      Map<String, Members> entities = new TreeMap<>();
      SpillFiles.read(
          file.apply(number),
          in -> entities.computeIfAbsent(in.string(), id -> new Members()).add(in.bytes()));
      entities.forEach((id, members) -> table.add(row(id, members)));
      Files.delete(file.apply(number));
    }
  }

  private static ParquetOutput.EntityRow row(String id, Members members) {
    List<Mention> mentions = members.sample.values().stream().map(ShardLookup::mentionOf).toList();
    EntityPreview entity =
        new EntityPreview(id, mentions.get(0).type(), "", members.size, Map.of(), false);
    BestRecord best = BestRecord.of(new SnapshotReader.EntitySample(entity, mentions));
    Map<String, String> attrs = new LinkedHashMap<>();
    best.attrs().forEach((key, values) -> attrs.put(key, values.get(0).value()));
    List<String> names = best.names().stream().map(name -> name.value()).toList();
    return new ParquetOutput.EntityRow(
        id, entity.type(), members.size, names, attrs, best.sampled());
  }
}
