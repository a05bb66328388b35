package coref.tools.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import coref.common.BadInputException;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.tools.corpus.spec.CorpusSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;

/**
 * Writes a corpus, or a part of each of its files. The parts of a file, joined in order, are that
 * file, on any number of threads.
 */
public final class CorpusFolder {
  private static final String RECIPE = "recipe.properties";
  private static final int CHUNK = 2000;
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

  private final SyntheticCorpus corpus;
  private final CorpusPart part;
  private final int threads;

  public CorpusFolder(SyntheticCorpus corpus, CorpusPart part, int threads) {
    this.corpus = corpus;
    this.part = part;
    this.threads = threads;
  }

  /** The file that holds a day's mentions. Day 0 is the base. */
  public static Path file(Path folder, int day) {
    return folder.resolve(day == 0 ? "base.ndjson" : "day" + day + ".ndjson");
  }

  /** The corpus that was written to this folder. */
  public static SyntheticCorpus read(Path folder) {
    try {
      return new SyntheticCorpus(CorpusSpec.fromText(Files.readString(folder.resolve(RECIPE))));
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException(
          folder.resolve(RECIPE) + ": missing or damaged; give a folder that coref generate wrote");
    }
  }

  /** Replaces any corpus in the folder, and tells {@code progress} of each run of mentions. */
  public void write(Path folder, LongConsumer progress) throws IOException {
    Files.createDirectories(folder);
    int days = corpus.corpusSpec().days();
    for (int stale = days + 1; Files.exists(file(folder, stale)); stale++) {
      Files.delete(file(folder, stale));
    }
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try (OutputStream truth = Files.newOutputStream(folder.resolve("truth.tsv"))) {
      for (int day = 0; day <= days; day++) {
        try (OutputStream mentions = Files.newOutputStream(file(folder, day))) {
          writeDay(day, pool, mentions, truth, progress);
        }
      }
    } finally {
      pool.shutdownNow();
    }
    writeQueries(folder.resolve("queries.ndjson"));
    Files.writeString(folder.resolve(RECIPE), corpus.corpusSpec().toText());
  }

  private void writeDay(
      int day,
      ExecutorService pool,
      OutputStream mentions,
      OutputStream truth,
      LongConsumer progress)
      throws IOException {
    Queue<CompletableFuture<GeneratedChunk>> underWay = new ArrayDeque<>();
    long end = part.to(corpus.size(day));
    for (long next = part.from(corpus.size(day)); next < end || !underWay.isEmpty(); ) {
      for (; next < end && underWay.size() < 2 * threads; next += CHUNK) {
        long from = next;
        underWay.add(
            CompletableFuture.supplyAsync(
                () -> chunk(day, from, Math.min(from + CHUNK, end)), pool));
      }
      GeneratedChunk chunk = underWay.remove().join();
      chunk.mentions.writeTo(mentions);
      truth.write(chunk.truth);
      progress.accept(chunk.size);
    }
  }

  private record GeneratedChunk(long size, ByteArrayOutputStream mentions, byte[] truth) {}

  private GeneratedChunk chunk(int day, long from, long to) {
    ByteArrayOutputStream mentions = new ByteArrayOutputStream(CHUNK * 450);
    StringBuilder truth = new StringBuilder();
    try (JsonGenerator json = JSON.createGenerator(mentions)) {
      corpus.forEach(
          day,
          from,
          to,
          labeled -> {
            writeLine(labeled.mention(), json);
            truth
                .append(labeled.mention().id())
                .append("\te")
                .append(labeled.entity())
                .append('\n');
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new GeneratedChunk(to - from, mentions, truth.toString().getBytes(UTF_8));
  }

  private static void writeLine(Mention mention, JsonGenerator json) {
    try {
      MentionJson.write(mention, json);
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeQueries(Path file) throws IOException {
    long queries = Math.min(100_000, Math.max(1000, corpus.size(0) / 20));
    try (JsonGenerator json = JSON.createGenerator(Files.newOutputStream(file))) {
      for (long number = part.from(queries); number < part.to(queries); number++) {
        GeneratedQuery query = corpus.query(number);
        json.writeStartObject();
        if (query.byName()) {
          json.writeStringField("name", query.mention().name());
          json.writeStringField("type", query.mention().type().label());
        } else {
          json.writeStringField("mention", query.mention().id());
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
  }
}
