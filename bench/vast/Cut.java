import coref.dataflow.codec.Hashes;
import coref.model.text.WordNormalizer;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.corpus.world.BasePeriod;
import coref.tools.corpus.world.Company;
import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.PersonName;
import coref.tools.corpus.world.TrueEntity;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Cuts out of a corpus all true entities of some family names and first words of companies, so that
 * every key with such a word is as crowded as in the whole. Only their mentions are written, which
 * is what makes a billion affordable. Some whole circles go to a second file, to fit on.
 */
public final class Cut {
  private static final long FITTED = 4_000_000;
  private static final int BATCHES = 32;
  private static final int TASKS = 64;

  /**
   * FOLDER MENTIONS K HOT_NAME_SHARE. With a hot name, that is all that is cut out; and with a K of
   * 0, one pair of initials.
   */
  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    long size = Long.parseLong(args[1]);
    long oneIn = Long.parseLong(args[2]);
    double hot = Double.parseDouble(args[3]);
    SyntheticCorpus corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 78, size).withSkew(hot, 0));
    long fittedOneIn = Math.max(1, size / FITTED);
    try (PrintStream mentions = open(folder.resolve("base.ndjson"));
        PrintStream truth = open(folder.resolve("truth.tsv"));
        PrintStream fitted = open(folder.resolve("fitted.ndjson"))) {
      for (int batch = 0; batch < BATCHES; batch++) {
        long from = size * batch / BATCHES;
        long to = size * (batch + 1) / BATCHES;
        Predicate<TrueEntity> isCut =
            party ->
                hot > 0
                    ? SyntheticCorpus.hasHotName(party.id())
                    : oneIn == 0 ? hasInitials(party, "DK") : word(party) % oneIn == 0;
        for (LabeledMention labeled : find(corpus, from, to, isCut)) {
          write(labeled.mention(), mentions);
          truth.print(labeled.mention().id() + "\t" + labeled.entity() + "\n");
        }
        Predicate<TrueEntity> isFitted =
            party -> Hashes.of(party.community().company(0).id(), 1) % fittedOneIn == 0;
        find(corpus, from, to, isFitted).forEach(labeled -> write(labeled.mention(), fitted));
      }
    }
    Files.writeString(folder.resolve("times"), Long.toString(fittedOneIn));
  }

  private static List<LabeledMention> find(
      SyntheticCorpus corpus, long from, long to, Predicate<TrueEntity> wanted) {
    return IntStream.range(0, TASKS)
        .parallel()
        .mapToObj(
            task -> {
              List<LabeledMention> found = new ArrayList<>();
              corpus.forEachOf(
                  from + (to - from) * task / TASKS,
                  from + (to - from) * (task + 1) / TASKS,
                  wanted,
                  found::add);
              return found;
            })
        .flatMap(List::stream)
        .toList();
  }

  private static boolean hasInitials(TrueEntity party, String pair) {
    if (!(party instanceof Person person)) {
      return false;
    }
    PersonName name = person.name(BasePeriod.FIRST_DAY);
    int given = pair.indexOf(name.given().usual().charAt(0));
    return given >= 0 && name.family().usual().charAt(0) == pair.charAt(1 - given);
  }

  private static long word(TrueEntity party) {
    String name =
        party instanceof Person person
            ? person.name(BasePeriod.FIRST_DAY).family().usual()
            : ((Company) party).name(BasePeriod.FIRST_DAY).brand().usual();
    StringBuilder word = new StringBuilder("x");
    for (int i = 0; i < name.length() && name.charAt(i) != ' '; i++) {
      char letter = Character.toLowerCase(name.charAt(i));
      if (letter >= 'a' && letter <= 'z') {
        word.append(letter);
      }
    }
    return Hashes.of(WordNormalizer.phoneticCode(word.substring(word.length() > 1 ? 1 : 0)), 5);
  }

  private static void write(Mention mention, PrintStream out) {
    out.writeBytes(MentionJson.toBytes(mention));
    out.write('\n');
  }

  private static PrintStream open(Path file) throws IOException {
    return new PrintStream(new BufferedOutputStream(Files.newOutputStream(file)));
  }
}
