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

/**
 * Writes the best record of each entity of a slice. It groups the mentions here, since a snapshot
 * keeps only its record for the time that an export takes, and that does not list an entity's
 * mentions.
 */
final class EntityTable {
  /** How many bytes of mentions are held at once: of one file, or of one entity's sample. */
  private static final long MAX_HELD_BYTES = 16 << 20;

  private static final int MAX_SPLIT = 32;

  /** A file that is still too large then is mostly of one entity, which no split can divide. */
  private static final int MAX_DEPTH = 3;

  private EntityTable() {}

  /** An entity's mentions. Of very many it keeps those whose ids have the lowest hashes. */
  private static final class Members {
    private final NavigableMap<Long, byte[]> sample = new TreeMap<>();
    private long size;
    private long bytes;

    /** No mention above one that was dropped is kept, or the sample would depend on the order. */
    private long highestKey = Long.MAX_VALUE;

    void add(byte[] mention) {
      size++;
      long key = ShardLookup.keyOf(ShardLookup.idOf(mention));
      if (key > highestKey) {
        return;
      }
      sample.put(key, mention);
      bytes += mention.length;
      while (sample.size() > BestRecord.MAX_MENTIONS || bytes > MAX_HELD_BYTES) {
        highestKey = sample.lastKey();
        bytes -= sample.remove(highestKey).length;
      }
    }
  }

  static void write(ChangeDownload sinceEmpty, int part, int parts, ParquetOutput table)
      throws IOException {
    int files = sinceEmpty.to().streamsPerSlice(parts);
    Path stem = sinceEmpty.scratch().resolve("entities");
    SpillFiles grouped = new SpillFiles(files, number -> numbered(stem, number));
    sinceEmpty.forEachOfEntities(
        part,
        parts,
        change -> {
          ByteWriter body = new ByteWriter();
          withoutContext(change.mention()).writeTo(body);
          grouped.add(Hashes.of(change.entity()), out -> out.string(change.entity()).bytes(body));
        });
    grouped.finish();
    for (int number = 0; number < files; number++) {
      writeEntitiesOf(numbered(stem, number), /* depth= */ 0, table);
    }
  }

  private static Path numbered(Path stem, int number) {
    return stem.resolveSibling(stem.getFileName() + "-" + number);
  }

  /** A best record has none, and it may be most of a mention. */
  private static Mention withoutContext(Mention it) {
    return new Mention(
        it.id(), it.doc(), it.type(), it.name(), it.attrs(), null, it.revision(), it.extra());
  }

  /** The mentions' sizes are not known beforehand, so a file that has turned out large is split. */
  private static void writeEntitiesOf(Path file, int depth, ParquetOutput table)
      throws IOException {
    long bytes = Files.size(file);
    if (bytes <= MAX_HELD_BYTES || depth == MAX_DEPTH) {
      Map<String, Members> entities = new TreeMap<>();
      SpillFiles.read(
          file, in -> entities.computeIfAbsent(in.string(), id -> new Members()).add(in.bytes()));
      Files.delete(file);
      entities.forEach((id, members) -> table.add(row(id, members)));
      return;
    }
    int pieces = (int) Math.min(MAX_SPLIT, 1 + 2 * bytes / MAX_HELD_BYTES);
    SpillFiles split = new SpillFiles(pieces, number -> numbered(file, number));
    SpillFiles.read(
        file,
        in -> {
          String entity = in.string();
          byte[] mention = in.bytes();
          split.add(Hashes.of(Hashes.of(entity), depth), out -> out.string(entity).bytes(mention));
        });
    split.finish();
    Files.delete(file);
    for (int number = 0; number < pieces; number++) {
      writeEntitiesOf(numbered(file, number), depth + 1, table);
    }
  }

  private static ParquetOutput.EntityRow row(String id, Members members) {
    List<Mention> mentions = members.sample.values().stream().map(ShardLookup::mentionOf).toList();
    EntityPreview entity =
        new EntityPreview(id, mentions.get(0).type(), "", members.size, Map.of(), Map.of(), false);
    BestRecord best = BestRecord.of(new SnapshotReader.EntitySample(entity, mentions));
    Map<String, String> attrs = new LinkedHashMap<>();
    best.attrs().forEach((key, values) -> attrs.put(key, values.get(0).value()));
    List<String> names = best.names().stream().map(name -> name.value()).toList();
    return new ParquetOutput.EntityRow(
        id, entity.type(), members.size, names, attrs, best.sampled());
  }
}
