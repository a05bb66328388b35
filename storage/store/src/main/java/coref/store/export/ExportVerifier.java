package coref.store.export;

import com.fasterxml.jackson.core.JacksonException;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Checks an export: every mention exactly once, no entity of mixed types, every decision in force
 * obeyed, and the counts and the score as claimed. Mentions go to disk twice, by id and then by
 * entity, so memory stays bounded.
 *
 * <p>{@link #verify} does it all on one machine. Across machines, each slice is {@link #split} into
 * shares of the entities, each share gets a {@link #score}, and those are {@link #add}ed.
 *
 * @param temporary where to spill: up to twice the size of what one machine reads
 */
public record ExportVerifier(Path temporary, int threads, long memoryBytes) {

  /** The totals of one share of the entities. */
  public record PartitionTotals(SnapshotClaim claim, int share, int shares, VerifiedTotals totals) {
    public String toJson() throws IOException {
      return ExportFolder.JSON.writeValueAsString(this);
    }
  }

  /** Written last into a share's folder, by each slice. */
  private record CompletionMarker(
      SnapshotClaim claim,
      int part,
      int parts,
      int share,
      long plainBytes,
      DecisionCheck decisions) {}

  /** Verifies an export, or all the slices of one, and returns what it rightly claims. */
  public SnapshotClaim verify(List<Path> folders) throws IOException {
    return verify(folders, true);
  }

  /** The same, perhaps without the score, which needs a model of this build's format. */
  public SnapshotClaim verify(List<Path> folders, boolean scored) throws IOException {
    return verify(folders, scored, ScoreCheck::requireObeyed);
  }

  /**
   * The same, but a broken decision passes. Older versions wrote some, and a restore mends them.
   */
  public void verifyForRestore(List<Path> folders, boolean scored) throws IOException {
    verify(folders, scored, finished -> {});
  }

  private SnapshotClaim verify(
      List<Path> folders, boolean scored, Consumer<ScoreCheck> furtherCheck) throws IOException {
    List<ExportFolder> exports = folders.stream().map(ExportFolder::new).toList();
    List<ExportFolder.Header> headers = new ArrayList<>();
    List<Path> mentionFiles = new ArrayList<>();
    for (ExportFolder export : exports) {
      ExportFolder.Header header = export.header();
      requireModel(export, header, scored);
      headers.add(header);
      mentionFiles.addAll(export.mentionFiles());
    }
    SnapshotClaim claim =
        requireWhole(
            "slice",
            headers.stream().map(h -> new ClaimPart(h.claim(), h.part(), h.parts())).toList());
    try (VerifierWorkspace workspace = workspace()) {
      ScoreCheck scoreCheck =
          new ScoreCheck(
              scored ? exports.get(0).model(claim) : null,
              DecisionCheck.of(exports),
              workspace,
              workspace.buckets(mentionFiles));
      ExportFolder edited = null;
      for (int i = 0; i < exports.size(); i++) {
        if (!new AssignmentCheck(exports.get(i), headers.get(i), workspace).run(scoreCheck::add)) {
          edited = exports.get(i);
        }
      }
      // A wrong digest is reported last, since it cannot say what is wrong.
      VerifiedTotals totals = scoreCheck.finish();
      (scored ? totals : new VerifiedTotals(totals.mentions(), totals.entities(), claim.score()))
          .require(claim);
      furtherCheck.accept(scoreCheck);
      if (edited != null) {
        throw edited(edited);
      }
    }
    for (ExportFolder export : exports) {
      export.requireHeaderAndTrail();
    }
    return claim;
  }

  /** The model has to be intact even if it is not used. */
  private static void requireModel(ExportFolder export, ExportFolder.Header header, boolean used)
      throws IOException {
    if (used || export.canBeScored()) {
      export.model(header.claim());
    }
  }

  /**
   * Checks what one slice can show: each of its mentions is assigned once, and its digests hold.
   */
  public void verifySlice(Path folder) throws IOException {
    ExportFolder export = new ExportFolder(folder);
    ExportFolder.Header header = export.header();
    requireModel(export, header, false);
    try (VerifierWorkspace workspace = workspace()) {
      if (!new AssignmentCheck(export, header, workspace).run(member -> {})) {
        throw edited(export);
      }
    }
    export.requireHeaderAndTrail();
  }

  /**
   * Checks the mentions of one slice, and partitions them by entity into the folders out/share-N.
   */
  public void split(Path folder, Path out) throws IOException {
    ExportFolder export = new ExportFolder(folder);
    ExportFolder.Header header = export.header();
    boolean hasModel = export.model(header.claim()) != null;
    String name = "from-" + header.part();
    List<Path> shares = new ArrayList<>();
    for (int share = 0; share < header.parts(); share++) {
      shares.add(Files.createDirectories(out.resolve("share-" + share)));
      Files.deleteIfExists(shares.get(share).resolve(name + ".json"));
      Files.deleteIfExists(shares.get(share).resolve(name + ".members"));
    }
    SpillFiles members =
        SpillFiles.forCopying(
            shares.size(), share -> shares.get(share).resolve(name + ".members"), memoryBytes / 6);
    try (VerifierWorkspace workspace = workspace()) {
      AssignmentCheck assignmentCheck = new AssignmentCheck(export, header, workspace);
      if (!assignmentCheck.run(
          member -> members.add(Hashes.of(member.entity()), member::writeTo))) {
        throw edited(export);
      }
    }
    members.finish();
    export.requireHeaderAndTrail();
    if (hasModel) {
      Files.write(
          shares.get(header.part()).resolve("model"),
          Files.readAllBytes(export.folder().resolve("model")));
    }
    DecisionCheck decisions = DecisionCheck.of(List.of(export));
    for (int share = 0; share < shares.size(); share++) {
      CompletionMarker marker =
          new CompletionMarker(
              header.claim(),
              header.part(),
              header.parts(),
              share,
              members.plainBytes(share),
              decisions);
      ExportFolder.JSON.writeValue(shares.get(share).resolve(name + ".json").toFile(), marker);
    }
  }

  /** Scores a share's folder, once it holds the files from every slice. */
  public PartitionTotals score(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new BadInputException(folder + ": no such folder; give a share that --split wrote");
    }
    ExportFolder share = new ExportFolder(folder);
    List<CompletionMarker> receipts = read(share.files("from-*.json"), CompletionMarker.class);
    SnapshotClaim claim =
        requireWhole(
            "slice", receipts.stream().map(r -> new ClaimPart(r.claim, r.part, r.parts)).toList());
    CompletionMarker first = receipts.get(0);
    List<Path> files =
        receipts.stream().map(r -> folder.resolve("from-" + r.part + ".members")).toList();
    try (VerifierWorkspace workspace = workspace()) {
      long bytes = receipts.stream().mapToLong(CompletionMarker::plainBytes).sum();
      DecisionCheck decisions = new DecisionCheck();
      receipts.forEach(receipt -> decisions.addAll(receipt.decisions));
      ScoreCheck scoreCheck =
          new ScoreCheck(share.model(claim), decisions, workspace, workspace.buckets(bytes));
      workspace.run(
          files.size(),
          i ->
              SpillFiles.read(
                  files.get(i),
                  in -> {
                    ExportedMember member = ExportedMember.readFrom(in);
                    if (Math.floorMod(Hashes.of(member.entity()), first.parts) != first.share) {
                      throw new InvalidExportException(
                          files.get(i) + " belongs to another share than " + first.share);
                    }
                    scoreCheck.add(member);
                  }));
      VerifiedTotals totals = scoreCheck.finish();
      scoreCheck.requireObeyed();
      return new PartitionTotals(claim, first.share, first.parts, totals);
    }
  }

  /**
   * Adds up the files that hold each share's {@link PartitionTotals#toJson}, and compares with the
   * claim.
   */
  public static SnapshotClaim add(List<Path> files) throws IOException {
    List<PartitionTotals> shares = read(files, PartitionTotals.class);
    SnapshotClaim claim =
        requireWhole(
            "share", shares.stream().map(s -> new ClaimPart(s.claim, s.share, s.shares)).toList());
    shares.stream()
        .map(PartitionTotals::totals)
        .reduce(VerifiedTotals.ZERO, VerifiedTotals::plus)
        .require(claim);
    return claim;
  }

  private record ClaimPart(SnapshotClaim claim, int index, int count) {}

  /** The claim, if these are all the pieces of one snapshot, each once. */
  private static SnapshotClaim requireWhole(String kind, List<ClaimPart> pieces) {
    if (pieces.isEmpty()) {
      throw new InvalidExportException("no " + kind + " was found");
    }
    ClaimPart first = pieces.get(0);
    for (ClaimPart piece : pieces) {
      if (!first.claim.equals(piece.claim) || first.count != piece.count) {
        throw new InvalidExportException(
            "the " + kind + "s are not of one export: " + first + " and " + piece);
      }
    }
    List<Integer> found = pieces.stream().map(ClaimPart::index).sorted().toList();
    if (found.size() != first.count
        || !found.equals(IntStream.range(0, first.count).boxed().toList())) {
      throw new InvalidExportException(
          "expected each of "
              + first.count
              + " "
              + kind
              + "s once, but found "
              + found
              + ". See `coref verify --help`");
    }
    return first.claim;
  }

  private static <T> List<T> read(List<Path> files, Class<T> type) throws IOException {
    List<T> values = new ArrayList<>();
    for (Path file : files) {
      try {
        values.add(ExportFolder.JSON.readValue(file.toFile(), type));
      } catch (JacksonException e) {
        throw new InvalidExportException(
            file + " is not what `coref verify` wrote: " + e.getOriginalMessage());
      }
    }
    return values;
  }

  private static InvalidExportException edited(ExportFolder export) {
    return new InvalidExportException(
        export.folder()
            + ": a mention or an assignment was changed after the export: the digest in snapshot.json differs");
  }

  private VerifierWorkspace workspace() throws IOException {
    return new VerifierWorkspace(temporary, threads, memoryBytes);
  }
}
