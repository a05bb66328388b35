package coref.store.export;

import coref.dataflow.codec.Hashes;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The second half of verification: builds every entity anew from its raw mentions, scores it, and
 * checks its decisions.
 */
final class ScoreCheck {
  /** A mention that is alone scores 0. It is never summarized, since it may be in quarantine. */
  private final class EntityAccumulator {
    private final Mention.Type type;
    private ExportedMember alone;
    private Summary summary;

    EntityAccumulator(ExportedMember first) {
      type = first.mention().type();
      alone = model == null ? null : first;
    }

    void add(ExportedMember member) {
      if (summary == null) {
        summary = model.empty();
        add(alone);
        alone = null;
      }
      summary.add(model.summarize(member.mention()).withConstraints(member.constraints()));
    }

    long score() {
      return summary == null ? 0 : summary.score();
    }
  }

  private final Model model;
  private final VerifierWorkspace workspace;
  private final int buckets;
  private final SpillFiles members;
  private final DecisionCheck decisions;
  private volatile String violation;

  /** Without a model it scores nothing. */
  ScoreCheck(Model model, DecisionCheck decisions, VerifierWorkspace workspace, int buckets) {
    this.decisions = decisions;
    this.model = model;
    this.workspace = workspace;
    this.buckets = buckets;
    this.members = new SpillFiles(buckets, bucket -> workspace.file("members", bucket));
  }

  /** Thread-safe. */
  void add(ExportedMember member) {
    // Hashed twice, since across machines the first hash has chosen which entities come here.
    members.add(Hashes.of(Hashes.of(member.entity()), 0), member::writeTo);
  }

  VerifiedTotals finish() throws IOException {
    members.finish();
    VerifiedTotals[] totals = new VerifiedTotals[buckets];
    workspace.run(buckets, bucket -> totals[bucket] = score(bucket));
    return Arrays.stream(totals).reduce(VerifiedTotals.ZERO, VerifiedTotals::plus);
  }

  /** After {@link #finish}. */
  void requireObeyed() {
    if (violation != null) {
      throw new InvalidExportException(violation);
    }
  }

  private VerifiedTotals score(int bucket) throws IOException {
    Map<String, Long2LongOpenHashMap> ends = new HashMap<>();
    Map<String, EntityAccumulator> entities = new HashMap<>();
    long[] mentions = {0};
    SpillFiles.read(
        workspace.file("members", bucket),
        in -> {
          ExportedMember member = ExportedMember.readFrom(in);
          String id = member.entity();
          Mention mention = member.mention();
          mentions[0]++;
          if (member.constraints().length > 0) {
            Long2LongOpenHashMap counts =
                ends.computeIfAbsent(id, absent -> new Long2LongOpenHashMap(2));
            member.ends().forEach(end -> counts.addTo(end, 1));
          }
          EntityAccumulator entity = entities.putIfAbsent(id, new EntityAccumulator(member));
          if (entity == null) {
            return;
          }
          if (entity.type != mention.type()) {
            throw new InvalidExportException(
                "entity "
                    + id
                    + " mixes persons and companies; one of its mentions is \""
                    + mention.id()
                    + "\"");
          }
          if (model != null) {
            entity.add(member);
          }
        });
    Files.delete(workspace.file("members", bucket));
    ends.forEach((id, counts) -> decisions.violation(id, counts).ifPresent(it -> violation = it));
    long score = entities.values().stream().mapToLong(EntityAccumulator::score).sum();
    return new VerifiedTotals(mentions[0], entities.size(), score);
  }
}
