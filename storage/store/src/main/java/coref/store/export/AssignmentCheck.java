package coref.store.export;

import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ShardLookup;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The first half of verification: each mention of an export appears once, and is assigned once. */
final class AssignmentCheck {
  /** Takes the place of an entity id, which is never empty, once its mention has been seen. */
  private static final String PAIRED = "";

  private final ExportFolder export;
  private final ExportFolder.Header header;
  private final VerifierWorkspace workspace;

  AssignmentCheck(ExportFolder export, ExportFolder.Header header, VerifierWorkspace workspace) {
    this.export = export;
    this.header = header;
    this.workspace = workspace;
  }

  /**
   * Gives each mention with its entity and its constraints, on several threads.
   *
   * @return whether the lines have the digest that the exporter recorded
   */
  boolean run(Consumer<ExportedMember> consumer) throws IOException {
    export.requireDigests(header);
    List<Path> mentionFiles = export.mentionFiles();
    List<Path> assignmentFiles = export.assignmentFiles();
    int buckets = workspace.buckets(assignmentFiles);
    SpillFiles mentions = new SpillFiles(buckets, bucket -> workspace.file("mentions", bucket));
    SpillFiles assignments =
        new SpillFiles(buckets, bucket -> workspace.file("assignments", bucket));
    LongAdder digest = new LongAdder();
    digest.add(spillConstraints(buckets));
    SpillFiles withdrawn = new SpillFiles(buckets, bucket -> workspace.file("withdrawn", bucket));
    export.readWithdrawnIds(id -> withdrawn.add(Hashes.of(id), out -> out.string(id)));
    withdrawn.finish();
    workspace.run(
        mentionFiles.size(),
        i ->
            digest.add(
                ExportFolder.readMentions(
                    mentionFiles.get(i),
                    mention -> mentions.add(Hashes.of(mention.id()), mention::writeTo))));
    workspace.run(
        assignmentFiles.size(),
        i ->
            digest.add(
                ExportFolder.readAssignments(
                    assignmentFiles.get(i),
                    (id, entity) ->
                        assignments.add(Hashes.of(id), out -> out.string(id).string(entity)))));
    mentions.finish();
    assignments.finish();
    workspace.run(buckets, bucket -> pair(bucket, consumer));
    return header.digest() == null
        || header.digest().equals(HexFormat.of().toHexDigits(digest.sum()));
  }

  /** Returns the decisions' share of the digest. */
  private long spillConstraints(int buckets) throws IOException {
    SpillFiles constraints = new SpillFiles(buckets, bucket -> workspace.file("ties", bucket));
    long digest =
        export.readDecisions(
            (decision, line) ->
                decision.mentions().stream()
                    .filter(this::isInSlice)
                    .forEach(
                        id ->
                            constraints.add(
                                Hashes.of(id),
                                out -> out.string(id).fixed64(decision.constraintEnd(id)))));
    // After the other ends, as a mention's list has them.
    export.readBindings(
        line -> {
          for (long entry : ConstraintFactor.withBindings(new long[0], line.ends())) {
            constraints.add(
                Hashes.of(line.mention()), out -> out.string(line.mention()).fixed64(entry));
          }
        });
    constraints.finish();
    return digest;
  }

  private boolean isInSlice(String id) {
    return new Sharding(header.parts()).shardOf(ShardLookup.keyOf(id)) == header.part();
  }

  private Map<String, LongArrayList> readConstraints(int bucket) throws IOException {
    Map<String, LongArrayList> constraints = new HashMap<>();
    SpillFiles.read(
        workspace.file("ties", bucket),
        in ->
            constraints.computeIfAbsent(in.string(), id -> new LongArrayList(1)).add(in.fixed64()));
    Files.delete(workspace.file("ties", bucket));
    return constraints;
  }

  private void pair(int bucket, Consumer<ExportedMember> consumer) throws IOException {
    Map<String, String> entities = new HashMap<>();
    SpillFiles.read(
        workspace.file("assignments", bucket),
        in -> {
          String id = in.string();
          if (entities.put(id, in.string()) != null) {
            throw invalid(id, "is assigned more than once");
          }
        });
    Map<String, LongArrayList> constraints = readConstraints(bucket);
    SpillFiles.read(
        workspace.file("mentions", bucket),
        in -> {
          Mention mention = Mention.readFrom(in);
          String entity = entities.put(mention.id(), PAIRED);
          if (entity == null || entity.equals(PAIRED)) {
            throw invalid(
                mention.id(),
                entity == null ? "is assigned to no entity" : "appears more than once");
          }
          // So that no other slice can hold it too.
          if (!isInSlice(mention.id())) {
            throw invalid(mention.id(), "does not belong to slice " + header.part());
          }
          LongArrayList ends = constraints.remove(mention.id());
          consumer.accept(
              new ExportedMember(entity, mention, ends == null ? new long[0] : ends.toLongArray()));
        });
    SpillFiles.read(
        workspace.file("withdrawn", bucket),
        in -> {
          String id = in.string();
          if (entities.containsKey(id)) {
            throw invalid(id, "is withdrawn, but is assigned");
          }
          constraints.remove(id); // Its decisions wait for its return.
        });
    Files.delete(workspace.file("withdrawn", bucket));
    if (!constraints.isEmpty()) {
      throw invalid(
          constraints.keySet().iterator().next(), "has a decision, but is not among the mentions");
    }
    entities.forEach(
        (id, entity) -> {
          if (!entity.equals(PAIRED)) {
            throw invalid(id, "is assigned, but is not among the mentions");
          }
        });
    Files.delete(workspace.file("mentions", bucket));
    Files.delete(workspace.file("assignments", bucket));
  }

  private InvalidExportException invalid(String id, String problem) {
    return new InvalidExportException(export.folder() + ": mention \"" + id + "\" " + problem);
  }
}
