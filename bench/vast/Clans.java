import coref.corpus.Corpus;
import coref.corpus.Planted;
import coref.corpus.Profile;
import coref.corpus.Recipe;
import coref.inference.rounds.Fitting;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import coref.model.Mention;
import coref.model.MentionJson;
import coref.model.Sample;
import coref.model.features.Name;
import coref.model.features.Words;
import coref.model.fitting.WordCounts;
import coref.model.fitting.WordCounts.Counter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts some whole clans out of a corpus that is too large to resolve here, and fits the model of
 * all of it. Nearly all confusion is within a clan, so they are as hard as the whole would be.
 */
public final class Clans {
  private static final int PARTS = 16;

  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    Path counted = folder.resolve("words");
    Path sampled = folder.resolve("sample");
    if (!Files.exists(sampled)) {
      Profile profile = args.length > 3 ? Profile.valueOf(args[3].toUpperCase()) : Profile.ORDINARY;
      Corpus corpus = new Corpus(Recipe.of(profile, 77, Long.parseLong(args[1])));
      Files.write(sampled, cut(folder, corpus, Long.parseLong(args[2])).toBytes());
    }
    Sample sample = new Sample(1);
    sample.merge(Files.readAllBytes(sampled));
    Files.write(folder.resolve("model-of-the-sample"), Fitting.fit(sample).toBytes());
    WordCounts words = new WordCounts();
    for (ByteReader in = new ByteReader(Files.readAllBytes(counted)); in.hasMore(); ) {
      words.merge(in.bytes());
    }
    sample.setWords(words);
    Files.write(folder.resolve("model"), Fitting.fit(sample).toBytes());
  }

  private static Sample cut(Path folder, Corpus corpus, long oneIn) throws IOException {
    long size = corpus.size(0);
    Counter sums = new Counter();
    ByteWriter words = new ByteWriter();
    Sample whole = new Sample(1);
    try (PrintStream mentions = open(folder.resolve("base.ndjson"));
        PrintStream truth = open(folder.resolve("truth.tsv"))) {
      List<byte[]> parts =
          IntStream.range(0, PARTS).parallel().mapToObj(part -> {
            Sample sample = new Sample(PARTS);
            Counter counter = new Counter();
            corpus.forEach(0, size * part / PARTS, size * (part + 1) / PARTS, planted -> {
              sample.offer(planted.mention());
              counter.offer(planted.mention());
              if (Math.floorMod(clan(planted.mention()), oneIn) == 0) {
                write(planted, mentions, truth);
              }
            });
            synchronized (sums) {
              counter.counts().forEach(sums::add);
              counter.counts().clear();
              words.bytes(counter.commonest(1));
            }
            return sample.toBytes();
          }).toList();
      parts.forEach(whole::merge);
    }
    Files.write(folder.resolve("words"), words.bytes(sums.commonest(1)).toBytes());
    return whole;
  }

  private static long clan(Mention mention) {
    String word = Name.of(mention).clan(mention.type() == Mention.Type.PERSON);
    return Hashes.of(Words.sound(word), 5);
  }

  private static synchronized void write(Planted planted, PrintStream mentions, PrintStream truth) {
    mentions.writeBytes(MentionJson.toBytes(planted.mention()));
    mentions.write('\n');
    truth.print(planted.mention().id() + "\t" + planted.entity() + "\n");
  }

  private static PrintStream open(Path file) throws IOException {
    return new PrintStream(new BufferedOutputStream(Files.newOutputStream(file)));
  }
}
