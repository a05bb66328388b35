package coref.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import coref.cli.client.SearchResultPrinter;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.backup.ExportClient;
import coref.model.mentions.Mention;
import coref.query.SearchRequest;
import coref.store.export.ExportVerifier;
import coref.store.export.SnapshotClaim;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.FileEvaluation;
import coref.tools.evaluation.QualityScores;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The demo's story. Each step goes through the public API, and names the command that does it. */
final class Demo {
  private static final long SEED = 1;
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final SearchRequest QUESTION =
      new SearchRequest(SyntheticCorpus.DEMO_NAME, Mention.Type.PERSON, Map.of(), 4);

  private final DemoService service;
  private final SyntheticCorpus corpus;
  private final Path files;
  private final PrintWriter out;
  private CorefClient client;
  private int step;

  Demo(DemoService service, long mentions, PrintWriter out) {
    this.service = service;
    this.corpus =
        new SyntheticCorpus(
            CorpusSpec.of(CorpusProfile.ORDINARY, SEED, mentions).withDays(1, mentions * 3 / 100));
    this.files = service.folder().resolve("corpus");
    this.out = out;
  }

  /** Runs on a cluster of this many nodes, or in one process for null. */
  void run(Integer nodes) throws IOException, InterruptedException {
    generate();
    if (nodes == null) {
      step("Start the service, in one process", "serve --dir DIR");
      client = service.startOneProcess();
    } else {
      step(
          "Start " + nodes + " nodes on this machine",
          "cluster up --nodes " + nodes + " --dir DIR");
      client = service.startCluster(nodes);
    }
    step(
        "Load the history. The model is fitted to it, with no labels", "ingest base.ndjson --wait");
    ingest(0);
    step(
        "A day of new filings arrives. Only what it touches is sampled again",
        "ingest day1.ndjson --wait");
    ingest(1);
    step(
        "Which filings name the same " + SyntheticCorpus.DEMO_NAME + "?",
        "search " + SyntheticCorpus.DEMO_NAME);
    SearchResultPrinter.of(client, QUESTION, 5).print(out);
    step("Check the snapshot offline, from the raw mentions", "export --out DIR; coref verify DIR");
    check();
    if (nodes != null) {
      loseNode();
    }
    print("%nDone; the demo's files and processes are being removed. For your own data, see");
    print("docs/getting-started.md, which also shows the pages for analysts.");
  }

  private void generate() throws IOException {
    step(
        "Make up a register of people and companies",
        "generate --mentions " + corpus.size(0) + " --out DIR");
    new CorpusFolder(corpus, CorpusPart.WHOLE, CORES).write(files, written -> {});
    print(
        "%,d mentions of history and %,d of one more day, with typos,",
        corpus.size(0), corpus.size(1));
    print("gaps and namesakes. The generator knows who is who; coref is not told.");
  }

  private void ingest(int day) throws IOException, InterruptedException {
    long began = System.nanoTime();
    IngestClient ingestClient = new IngestClient(client, 4);
    ingestClient.send(List.of(CorpusFolder.file(files, day)));
    JsonNode snapshot = ingestClient.awaitSettled();
    print(
        "After %.1f s, epoch %d is settled: %,d mentions name %,d people and companies.",
        (System.nanoTime() - began) / 1e9,
        snapshot.path("epoch").asLong(),
        snapshot.path("mentions").asLong(),
        snapshot.path("entities").asLong());
  }

  private void check() throws IOException, InterruptedException {
    Path export = service.folder().resolve("export");
    new ExportClient(client, export).write("latest", 0, 1);
    ExportVerifier verifier =
        new ExportVerifier(service.folder(), CORES, Runtime.getRuntime().maxMemory() / 4);
    SnapshotClaim claim = verifier.verify(List.of(export));
    print("Each of the %,d mentions is in exactly one entity, and the score", claim.mentions());
    print("recomputes to the very integer that was published: %d.", claim.score());
    QualityScores scores =
        FileEvaluation.score(
            files.resolve("truth.tsv"), export.resolve("assignments-00000.tsv"), false);
    print(
        "Against the generator's truth (B-cubed): precision %.3f, recall %.3f, F1 %.3f.",
        scores.bCubed().precision(), scores.bCubed().recall(), scores.bCubed().f1());
  }

  private void loseNode() throws IOException, InterruptedException {
    step("Kill a node, and ask again", "search " + SyntheticCorpus.DEMO_NAME);
    SearchResultPrinter before = SearchResultPrinter.of(client, QUESTION, 5);
    String victim = service.killNode();
    if (!SearchResultPrinter.of(client, QUESTION, 5).equals(before)) {
      throw new IOException("The answer changed when " + victim + " was killed. That is a bug.");
    }
    print("All processes of %s are dead, and the answer is the same.", victim);
  }

  private void step(String title, String command) {
    out.printf("%s%d. %s%n   $ coref %s%n", step == 0 ? "" : "\n", ++step, title, command).flush();
  }

  @FormatMethod
  private void print(String format, Object... values) {
    String.format(Locale.ROOT, format, values)
        .lines()
        .forEach(line -> out.println(("   " + line).stripTrailing()));
    out.flush();
  }
}
