package coref.distributor.rebuild;

import coref.inference.context.OverflowException;
import coref.inference.context.Settings;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Resolution;
import coref.inference.stages.rebuild.Import;
import coref.inference.stages.rebuild.Rebuild;
import coref.model.Model;
import coref.model.codec.ByteReader;
import coref.model.mentions.BadInputException;
import coref.store.export.Claim;
import coref.store.export.ExportFile;
import coref.store.restore.Chunk;
import coref.store.restore.Submission;
import coref.store.snapshot.Format;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.worker.EpochWorkers;
import coref.store.worker.Site;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to fill an empty service's record from a staged export, and to rebuild the rest. */
final class Restorer {
  private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);

  /** About so many ordinary mentions are in a chunk. */
  private static final int CHUNK_MENTIONS = Chunk.TARGET_BYTES / 256;

  /** The uploaded lines are not the snapshot that they were said to be. No retry can mend that. */
  static final class InconsistentExportException extends IOException {
    private static final long serialVersionUID = 1L;

    InconsistentExportException(String problem) {
      super("The export is inconsistent: " + problem + ". Nothing was restored.");
    }
  }

  private final Site site;
  private final Settings settings;
  private final List<Submission> slices;
  private final Manifest empty;
  private final long epoch;
  private final RebuildPasses passes;
  private long lastTicket;

  Restorer(
      Site site,
      EpochWorkers.Factory workers,
      Settings settings,
      Manifest empty,
      List<Submission> slices) {
    this.site = site;
    this.settings = settings;
    this.slices = slices;
    this.empty = empty;
    long above = slices.stream().mapToLong(Submission::above).max().orElseThrow();
    this.epoch = Math.max(empty.epoch(), Math.max(claim().epoch(), above)) + 1;
    Manifest base =
        new Manifest(
            epoch - 1,
            empty.publishedAt(),
            empty.cut(),
            Resolution.EMPTY,
            empty.refitRequests(),
            empty.stacks(),
            empty.report(),
            Provenance.NEW);
    this.passes = new RebuildPasses(site, workers, settings, base);
  }

  private Claim claim() {
    return slices.get(0).snapshot();
  }

  /** The snapshot on which the first epoch with the export's mentions is built. */
  Manifest run() throws IOException {
    String export = slices.get(0).export();
    LOG.info("epoch {}: restoring the export of {}", epoch, export);
    Model model = exportedModel();
    for (ExportFile kind : ExportFile.values()) {
      load(kind);
    }
    Resolution restored;
    try {
      restored = new Rebuild(passes.models(), settings, passes).run(Resolution.EMPTY, model);
    } catch (Rebuild.IncompleteRecordException e) {
      throw new InconsistentExportException(e.getMessage());
    }
    if (restored.mentions() != claim().mentions() || restored.entities() != claim().entities()) {
      throw new InconsistentExportException(
          "it claims %d mentions in %d entities, and holds %d in %d"
              .formatted(
                  claim().mentions(),
                  claim().entities(),
                  restored.mentions(),
                  restored.entities()));
    }
    Provenance.Restore restore = new Provenance.Restore(export, empty.epoch(), epoch, lastTicket);
    return passes.result(restored, new Provenance(Format.CURRENT, restore));
  }

  /** Null if this build cannot read it, and has to fit one. */
  private Model exportedModel() throws IOException {
    Optional<Chunk> chunk = chunks(Chunk.MODEL).stream().findFirst();
    byte[] bytes = chunk.isEmpty() ? new byte[0] : chunk.get().read(site.storage().blobs());
    try {
      return Model.formatOf(bytes) == Model.format() ? Model.fromBytes(bytes) : null;
    } catch (BadInputException e) {
      throw new InconsistentExportException(e.getMessage());
    }
  }

  private List<Chunk> chunks(String kind) {
    return slices.stream()
        .flatMap(slice -> slice.chunks().stream())
        .filter(chunk -> chunk.kind().equals(kind))
        .toList();
  }

  /** A pass takes about a slice's worth for each shard. All decisions go to one shard. */
  private void load(ExportFile kind) throws IOException {
    int shards = kind == ExportFile.DECISIONS ? 1 : empty.sharding().shards();
    int atOnce = (int) Math.max(1, settings.sliceMentions() * shards / CHUNK_MENTIONS);
    Deque<List<Chunk>> groups = new ArrayDeque<>(groupsOf(chunks(kind.label()), atOnce));
    while (!groups.isEmpty()) {
      List<Chunk> group = groups.pop();
      try {
        note(passes.run(/* bounded= */ group.size() > 1, workers -> load(workers, kind, group)));
      } catch (OverflowException e) {

        groupsOf(group, (group.size() + 1) / 2).forEach(groups::push);
      }
    }
  }

  private static List<List<Chunk>> groupsOf(List<Chunk> chunks, int size) {
    List<List<Chunk>> groups = new ArrayList<>();
    for (int from = 0; from < chunks.size(); from += size) {
      groups.add(List.copyOf(chunks.subList(from, Math.min(chunks.size(), from + size))));
    }
    return groups;
  }

  private Tally load(Pipeline workers, ExportFile kind, List<Chunk> chunks) {
    Import bodies = new Import(workers, settings);
    StagedChunks staged = new StagedChunks(chunks);
    switch (kind) {
      case MENTIONS -> bodies.mentions(staged);
      case CONFLICTS -> bodies.conflicts(staged);
      case SUPERSEDED -> bodies.superseded(staged);
      case ASSIGNMENTS, DECISIONS, REDIRECTS, QUARANTINE -> {
        workers.run(new ImportRows.SendRows(kind, staged));
        return workers.run(new ImportRows.StoreRows());
      }
    }
    return new Tally();
  }

  private void note(Tally stored) throws InconsistentExportException {
    if (stored.get(ImportRows.BAD_ASSIGNMENTS) > 0) {
      throw new InconsistentExportException(
          stored.get(ImportRows.BAD_ASSIGNMENTS) + " assignments are repeated, or of no mention");
    }
    for (byte[] ticket : stored.notes()) {
      lastTicket = Math.max(lastTicket, new ByteReader(ticket).varint());
    }
  }
}
