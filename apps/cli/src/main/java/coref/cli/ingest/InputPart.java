package coref.cli.ingest;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import coref.cli.ingest.SourceReplacement.Plan;
import coref.cli.options.OptionChecks;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.store.base.StagedSurvey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** Which of the input this client sends, if there are several clients. */
final class InputPart implements AutoCloseable {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  @Option(
      names = "--part",
      required = true,
      paramLabel = "I",
      description =
          "Which client this is, counted from 0. The clients divide a folder's files. With --base, each may name its own files.")
  int index;

  @Option(
      names = "--parts",
      required = true,
      paramLabel = "N",
      description = "How many clients each send a part. Start those of a base together.")
  int count;

  /** Null if no folder is divided. */
  private PartListings listings;

  private boolean isOfBase;
  private List<InputFile> allFiles;
  private Supplier<String> idOfAllRows;
  private int firstShare;

  /** By part, the files that this client leaves to others so far. */
  private final ListMultimap<Integer, InputFile> otherShares = ArrayListMultimap.create();

  /** How many clients there are. Without the options, {@code part} is null. */
  static int countOf(InputPart part) {
    return part == null ? 1 : part.count;
  }

  void check() {
    OptionChecks.check("--parts", count, 1, StagedSurvey.MAX_PARTS);
    OptionChecks.check("--part", index, 0, count - 1);
  }

  /**
   * This client's files. In a base, it also takes the shares of the parts that name other files.
   */
  List<InputFile> choose(
      Collection<InputFile> all, boolean base, String options, CorefClient client)
      throws IOException, InterruptedException {
    all.forEach(file -> requireUnambiguous(file, base));
    Set<Integer> shares = new HashSet<>(Set.of(index));
    List<InputFile> divided = all.stream().filter(InputFile::inFolder).toList();
    allFiles = List.copyOf(all);
    idOfAllRows = Suppliers.memoize(() -> computeIdOfAllRows(options));
    firstShare = divided.stream().mapToInt(file -> partOf(file.shortName())).min().orElse(index);
    if (count > 1 && !divided.isEmpty()) {
      listings = new PartListings(client, this, divided, options);
      isOfBase = base;
      if (base) {
        shares.addAll(listings.awaitOthers());
      }
      divided.stream()
          .filter(file -> !shares.contains(partOf(file.shortName())))
          .forEach(file -> otherShares.put(partOf(file.shortName()), file));
    }
    return all.stream()
        .filter(file -> !file.inFolder() || shares.contains(partOf(file.shortName())))
        .toList();
  }

  /**
   * The files of a further part, which nobody else is known to send. Empty once there is none. Call
   * it when the last ones are sent. It waits until every other share is acknowledged, or has no
   * sender.
   */
  List<InputFile> claimShare() throws IOException, InterruptedException {
    return listings == null
        ? List.of()
        : listings
            .claimOneOf(otherShares.keySet(), isOfBase)
            .map(otherShares::removeAll)
            .orElse(List.of());
  }

  /**
   * How the sender of the first share has planned the replacement. Empty if there is none, and this
   * client has to {@linkplain #takeFirstShare take that share}.
   */
  Optional<Plan> awaitPlan() throws IOException, InterruptedException {
    return listings.awaitPlan(firstShare, idOfAllRows());
  }

  List<InputFile> takeFirstShare() {
    return otherShares.removeAll(firstShare);
  }

  /** Tells the other parts this client's plan, or that it has refused the files. */
  void notePlan(Optional<Plan> plan) throws IOException, InterruptedException {
    if (listings != null) {
      listings.notePlan(idOfAllRows(), plan);
    }
  }

  /** The lowest part that has any file. */
  int firstShare() {
    return firstShare;
  }

  /** Whether that share is this client's, from the start or since it has claimed it. */
  boolean sendsFirstShare() {
    return !otherShares.containsKey(firstShare);
  }

  /** Those of all parts. */
  List<InputFile> allFiles() {
    return allFiles;
  }

  /** Gives the {@link #idOfAllRows}. From now on no run counts that had ended before this one. */
  String beginReplacement() {
    if (listings != null) {
      listings.distrustEarlierRuns();
    }
    return idOfAllRows();
  }

  /** The same for all runs that make the same rows of the input, and for no other. */
  private String idOfAllRows() {
    return idOfAllRows.get();
  }

  private String computeIdOfAllRows(String options) {
    long sum =
        allFiles.stream()
            .mapToLong(it -> Hashes.of(Hashes.of(it.shortName()), contentOf(it)))
            .sum();
    return "p" + Long.toHexString(Hashes.of(sum, Hashes.of(options)));
  }

  /** Copies of a local folder differ in their times, but an object's ETag is the same for all. */
  private static long contentOf(InputFile file) {
    if (!(file instanceof LocalFile) && !file.version().isEmpty()) {
      return Hashes.of(file.version());
    }
    try (HashingInputStream in = new HashingInputStream(Hashing.sha256(), file.open(0))) {
      ByteStreams.exhaust(in);
      return in.hash().asLong();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses an input that could be this client's own as well as that of all. */
  private void requireUnambiguous(InputFile file, boolean base) {
    if (!file.inFolder() && !base) {
      throw new BadInputException(
          file
              + ": --part divides a folder's files; name the folder, or add --base if this file is this client's own part of a base");
    }
    if (file.inFolder() && base && count > 1 && file instanceof LocalFile) {
      throw new BadInputException(
          "With --base and --parts, a local folder could be this client's own or that of all. Name this client's own files, as in FOLDER/*.");
    }
  }

  /**
   * Depends on the name alone, so that clients agree even if a file arrives between their listings.
   * Numbers count by their values, which spreads numbered files evenly.
   */
  int partOf(String name) {
    long numbers = NUMBER.matcher(name).results().mapToLong(n -> Long.parseLong(n.group())).sum();
    return Math.floorMod(numbers + NUMBER.matcher(name).replaceAll("").hashCode(), count);
  }

  @Override
  public void close() {
    if (listings != null) {
      listings.close();
    }
  }
}
