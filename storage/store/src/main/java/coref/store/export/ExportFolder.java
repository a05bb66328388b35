package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import coref.model.Model;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The folder that {@code coref export} writes: one snapshot, or one slice of its mentions. */
public record ExportFolder(Path folder) {
  public static final String AUDIT_TRAIL = "audit.ndjson";
  public static final String SNAPSHOT = "snapshot.json";
  static final ObjectMapper JSON = new ObjectMapper(MentionJson.factoryForAnswers());

  /** A decision's line has every note that was acknowledged, also beyond their limit. */
  private static final int MAX_LINE_BYTES = 256 << 20;

  /** Raise it when an older build would lose something by skipping what is new. */
  public static final int FORMAT = 7;

  /** A folder whose export was being replaced stands for the new one: {@link ExportReplacement}. */
  public ExportFolder {
    Path committed = folder.resolve(ExportReplacement.WHOLE);
    folder = Files.isDirectory(committed) ? committed : folder;
  }

  /**
   * What snapshot.json holds.
   *
   * @param digest of this folder's mentions, assignments and decisions, or null if the exporter
   *     gave none
   * @param digests of each further kind of file that was exported
   * @param settled false also if work was given up, and not yet made up for
   * @param lastFit null in an export of an older version
   * @param history for an export of an older version, that of a service which such a version
   *     founded
   */
  public record Header(
      SnapshotClaim claim,
      int part,
      int parts,
      String digest,
      Map<ExportFile, String> digests,
      boolean settled,
      LastFit lastFit,
      String publishedAt,
      String history,
      List<Provenance.Gap> gaps) {
    public boolean has(ExportFile kind) {
      return ExportFile.FIRST.contains(kind) || digests.containsKey(kind);
    }
  }

  /**
   * Completes the export by writing snapshot.json, once the other files are there. It adds a digest
   * of the lines, since the score does not notice every edit: a mention that stands alone scores 0.
   *
   * @param snapshot the JSON that the API gives for the snapshot
   */
  public void complete(byte[] snapshot, int part, int parts) throws IOException {
    long digest = readDecisions((decision, line) -> {});
    for (Path file : mentionFiles()) {
      digest += readMentions(file, mention -> {});
    }
    for (Path file : assignmentFiles()) {
      digest += readAssignments(file, (mention, entity) -> {});
    }
    ObjectNode json = (ObjectNode) JSON.readTree(snapshot);
    json.put("part", part).put("parts", parts).put("digest", HexFormat.of().toHexDigits(digest));
    ObjectNode digests = json.put("export_format", FORMAT).putObject("digests");
    for (ExportFile kind : ExportFile.values()) {
      if (!ExportFile.FIRST.contains(kind) && !files(kind).isEmpty()) {
        digests.put(kind.label(), digestOf(kind));
      }
    }
    json.put("audit_digest", auditDigest()).put("header_digest", headerDigest(json));
    Files.writeString(folder.resolve(SNAPSHOT), json.toPrettyString() + "\n");
  }

  /** The order of the trail counts. Each line has to be an entry, also where no digest says so. */
  private String auditDigest() throws IOException {
    long[] digest = {0};
    for (Path file :
        files("{%s,%s,restrictions.json}".formatted(AUDIT_TRAIL, ConfirmedOrders.FILE))) {
      readLines(
          file,
          line -> {
            requireEntry(line.bytes());
            digest[0] = Hashes.of(digest[0], Hashes.of(line.bytes()));
          });
    }
    return HexFormat.of().toHexDigits(digest[0]);
  }

  private static void requireEntry(byte[] line) {
    try {
      if (JSON.readTree(line).isObject()) {
        return;
      }
    } catch (IOException notJson) {
      // Reported below.
    }
    throw new BadInputException("expected a JSON object");
  }

  /** Covers what no other file can confirm. */
  private static String headerDigest(JsonNode json) {
    return HexFormat.of()
        .toHexDigits(
            Hashes.of(
                Stream.of("epoch", "part", "parts", "digest", "audit_digest")
                    .map(field -> json.path(field).asText())
                    .collect(joining(" "))));
  }

  /** Fails if snapshot.json or the audit trail was changed. Older exports have neither digest. */
  void requireHeaderAndTrail() throws IOException {
    JsonNode json = JSON.readTree(required(SNAPSHOT));
    String trail = auditDigest();
    if (!json.path("audit_digest").asText(trail).equals(trail)) {
      throw new InvalidExportException(
          folder.resolve(AUDIT_TRAIL)
              + ", orders.ndjson or restrictions.json: lines are missing, or were changed after the export: the digest in snapshot.json differs");
    }
    if ((json.has("header_digest") || json.has("audit_digest"))
        && !json.path("header_digest").asText().equals(headerDigest(json))) {
      throw new InvalidExportException(
          folder.resolve(SNAPSHOT) + " was changed after the export: its own digest differs");
    }
  }

  public Header header() throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new BadInputException(
          folder + ": no such folder; give the one that `coref export` wrote");
    }
    try {
      JsonNode json = JSON.readTree(required(SNAPSHOT));
      if (json.path("export_format").asInt(1) > FORMAT) {
        throw new FormatVersions.FormatTooNewException(
            "of exports " + json.path("export_format"), "" + FORMAT);
      }
      Map<ExportFile, String> digests = new EnumMap<>(ExportFile.class);
      for (Map.Entry<String, JsonNode> digest : json.path("digests").properties()) {
        digests.put(ExportFile.withLabel(digest.getKey()), digest.getValue().asText());
      }
      return new Header(
          SnapshotClaim.of(json),
          json.path("part").asInt(0),
          json.path("parts").asInt(1),
          json.path("digest").textValue(),
          digests,
          json.path("settled").asBoolean(true) && !json.hasNonNull("refit_given_up"),
          LastFit.of(json.path("fit")),
          json.path("published_at").textValue(),
          json.path("history").asText(Provenance.NEW.historyId()),
          json.path("gaps")
              .valueStream()
              .map(it -> new Provenance.Gap(it.path("after").asLong(), it.path("before").asLong()))
              .toList());
    } catch (JacksonException e) {
      throw new InvalidExportException(
          folder.resolve(SNAPSHOT) + " is not JSON: " + e.getOriginalMessage());
    }
  }

  /**
   * Fails unless the files of each later kind are those that were exported, no more and no fewer.
   */
  public void requireDigests(Header header) throws IOException {
    for (ExportFile kind : ExportFile.values()) {
      String expected = header.digests().getOrDefault(kind, HexFormat.of().toHexDigits(0L));
      if (!ExportFile.FIRST.contains(kind) && !expected.equals(digestOf(kind))) {
        throw new InvalidExportException(
            folder.resolve(kind.glob())
                + ": lines are missing, or were changed after the export: the digest in snapshot.json differs");
      }
    }
  }

  private String digestOf(ExportFile kind) throws IOException {
    long[] digest = {0};
    for (Path file : files(kind)) {
      readLines(file, line -> digest[0] += Hashes.of(line.bytes()));
    }
    return HexFormat.of().toHexDigits(digest[0]);
  }

  /** False if its model is intact but of an older format, which this build cannot score under. */
  public boolean canBeScored() throws IOException {
    String version = header().claim().model();
    byte[] bytes = version == null ? new byte[0] : required("model");
    if (!Model.versionOf(bytes).equals(version)) {
      return true;
    }
    if (Model.formatOf(bytes) > Model.format()) {
      throw new FormatVersions.FormatTooNewException(
          "of models " + Model.formatOf(bytes), "" + Model.format());
    }
    return Model.canScoreUnder(Model.formatOf(bytes));
  }

  /** The model, if it is the one that the snapshot names. Null for a snapshot that has none. */
  Model model(SnapshotClaim claim) throws IOException {
    if (claim.model() == null && claim.mentions() == 0) {
      return null;
    }
    byte[] bytes = required("model");
    if (!Model.canScoreUnder(Model.formatOf(bytes))
        && Files.exists(folder.resolve(SNAPSHOT))
        && !canBeScored()) {
      throw new InvalidExportException(
          ("%s has a model of format %d, and this version scores only under %d. `coref verify"
                  + " --no-score` checks all but the score, and `coref restore` takes the export."
                  + " Only the version that wrote it can recompute its score")
              .formatted(folder, Model.formatOf(bytes), Model.format()));
    }
    Model model;
    try {
      model = Model.fromBytes(bytes);
    } catch (BadInputException e) {
      throw new InvalidExportException(folder.resolve("model") + ": " + e.getMessage());
    }
    if (!model.version().equals(claim.model())) {
      throw new InvalidExportException(
          folder.resolve("model")
              + " has the version "
              + model.version()
              + ", but the snapshot's model is "
              + claim.model());
    }
    return model;
  }

  List<Path> mentionFiles() throws IOException {
    return files(ExportFile.MENTIONS);
  }

  List<Path> assignmentFiles() throws IOException {
    return files(ExportFile.ASSIGNMENTS);
  }

  /** Gives each decision that is not revoked, and returns the decisions' share of the digest. */
  long readDecisions(BiConsumer<Decision, JsonNode> consumer) throws IOException {
    long[] digest = {0};
    for (Path file : files(ExportFile.DECISIONS)) {
      readLines(
          file,
          line -> {
            JsonNode json = DecisionJson.parse(line.bytes());
            Decision decision = DecisionJson.parseDecision(json);
            digest[0] += Hashes.of(json.toString());
            if (!json.path("status").asText().equals(DecisionState.Status.REVOKED.label())) {
              consumer.accept(decision, json);
            }
          });
    }
    return digest[0];
  }

  void readWithdrawnIds(Consumer<String> consumer) throws IOException {
    for (Path file : files(ExportFile.WITHDRAWALS)) {
      readLines(file, line -> consumer.accept(WithdrawalLine.parse(line.bytes()).id()));
    }
  }

  void readBindings(Consumer<BindingLine> consumer) throws IOException {
    for (Path file : files(ExportFile.BINDINGS)) {
      readLines(file, line -> consumer.accept(BindingLine.parse(line.bytes())));
    }
  }

  /** Returns the file's share of the digest. */
  static long readMentions(Path file, Consumer<Mention> consumer) throws IOException {
    long[] digest = {0};
    ByteWriter body = new ByteWriter();
    readLines(
        file,
        line -> {
          Mention mention = line.mention();
          mention.writeTo(body.clear());
          digest[0] += Hashes.of(body.toBytes());
          consumer.accept(mention);
        });
    return digest[0];
  }

  /** Gives each mention id with its entity id, and returns the file's share of the digest. */
  static long readAssignments(Path file, BiConsumer<String, String> consumer) throws IOException {
    long[] digest = {0};
    readLines(
        file,
        line -> {
          String text = new String(line.bytes(), UTF_8);
          String[] columns = columns(text);
          digest[0] += Hashes.of(text);
          consumer.accept(columns[0], columns[1]);
        });
    return digest[0];
  }

  /** The two columns of an assignment or a redirect. */
  public static String[] columns(String line) {
    int tab = line.indexOf('\t');
    if (tab < 1 || tab == line.length() - 1 || tab != line.lastIndexOf('\t')) {
      throw new BadInputException("expected a mention id, a tab and an entity id");
    }
    return new String[] {line.substring(0, tab), line.substring(tab + 1)};
  }

  /** The lines of one of the files. */
  public static LineReader lines(InputStream file) {
    return new LineReader(file, MAX_LINE_BYTES).keepingByteOrderMark();
  }

  private static void readLines(Path file, Consumer<LineReader> consumer) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      LineReader lines = lines(in);
      try {
        while (lines.next()) {
          consumer.accept(lines);
        }
      } catch (BadInputException e) {
        throw new InvalidExportException(file + ":" + lines.number() + ": " + e.getMessage());
      }
    }
  }

  public List<Path> files(ExportFile kind) throws IOException {
    return files(kind.glob());
  }

  List<Path> files(String glob) throws IOException {
    List<Path> found = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
      files.forEach(found::add);
    }
    found.sort(null);
    return found;
  }

  private byte[] required(String name) throws IOException {
    Path file = folder.resolve(name);
    if (!Files.isRegularFile(file)) {
      throw new InvalidExportException(file + " is missing: the export is not complete");
    }
    return Files.readAllBytes(file);
  }
}
