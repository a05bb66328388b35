package coref.cli.ingest;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import coref.cli.ingest.SourceReplacement.Plan;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells a client which other parts have listed the files that it has. Only those send their shares
 * of them. See journal/notes-of-senders.md.
 */
final class PartListings implements AutoCloseable {
  private static final String KIND = "parts";

  /** Begins the key of a share that another part sends. */
  private static final String CLAIM = "c";

  /**
   * Begins the key that a part notes when it is done. Its next run relies on no older note. The
   * value has the versions of its share, and then those of all files.
   */
  private static final String END = "e";

  /** Begins the key of a replacement's plan. The value is its epoch, or {@link #REFUSED}. */
  private static final String PLAN = "r";

  private static final String REFUSED = "refused";

  private static final Pattern KEY = Pattern.compile("([ce]?)(\\d{1,9})\\.(\\d{1,9})\\.(.+)");

  /** A share's checksum, and the run that sends it: a part, and when that part listed it. */
  private static final Pattern UNDERTAKING = Pattern.compile("([^.]+\\.)(\\d{1,9})\\.(\\d{1,18})");

  private static final int SAMPLED_FILES = 5;
  private static final int SAMPLED_BYTES = 64 << 10;

  /** How long a client waits for a further one to begin. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A MinHash sample of a folder's files. It is the same at any mount point, and a file that
   * arrives between two listings hardly changes it.
   */
  private record Sample(List<String> hashes) {
    static Sample of(List<InputFile> files) throws IOException {
      List<String> hashes = new ArrayList<>();
      Comparator<InputFile> byHash = Comparator.comparingLong(file -> Hashes.of(file.shortName()));
      for (InputFile file : files.stream().sorted(byHash).limit(SAMPLED_FILES).toList()) {
        try (InputStream in = file.open(0)) {
          long content = Hashes.of(Hashes.of(in.readNBytes(SAMPLED_BYTES)), file.size());
          hashes.add(Integer.toHexString((int) Hashes.of(Hashes.of(file.shortName()), content)));
        }
      }
      return new Sample(hashes);
    }

    boolean resembles(Sample other) {
      long shared = hashes.stream().filter(other.hashes::contains).count();
      return 2 * shared > Math.min(hashes.size(), other.hashes.size());
    }
  }

  private final CorefClient client;
  private final InputPart part;
  private final Sample own;

  /** What each part has listed in all its runs, the latest last. */
  private final ListMultimap<Integer, Sample> listed = ArrayListMultimap.create();

  /** By part, a checksum of the names, sizes and ETags of its files, and of the options. */
  private final Map<Integer, Long> shares = new HashMap<>();

  /** By part, a checksum of the versions of its files. */
  private final Map<Integer, Long> versions = new HashMap<>();

  /** By part, when the newest of its local files was written. */
  private final Map<Integer, Long> writtenAt = new HashMap<>();

  private final long listedAt = System.currentTimeMillis();

  /** By part, the other runs that have undertaken its share, as this client has listed it. */
  private final SetMultimap<Integer, String> senders = HashMultimap.create();

  private final PartHeartbeats heartbeats;
  private final Set<String> keysAtStart;
  private Set<String> notedKeys;

  private final long begun = System.nanoTime();

  /**
   * Tells the other parts that this one has listed these files, to read them with these options.
   */
  PartListings(CorefClient client, InputPart part, List<InputFile> files, String options)
      throws IOException, InterruptedException {
    this.client = client;
    this.part = part;
    this.own = Sample.of(files);
    for (InputFile file : files) {
      int index = part.partOf(file.shortName());
      long name = Hashes.of(file.shortName());
      long version = Hashes.of(name, Hashes.of(file.version()));
      // Copies of a local folder differ in their times, but an object's ETag is the same for all.
      long content = Hashes.of(file instanceof LocalFile ? name : version, file.size());
      shares.merge(index, Hashes.of(content, Hashes.of(options)), Long::sum);
      versions.merge(index, version, Long::sum);
      if (file instanceof LocalFile local) {
        writtenAt.merge(index, local.writtenAt(), Math::max);
      }
    }
    heartbeats = new PartHeartbeats(client, KIND, keyOf(part.index), run(), part.count);
    read(client.note(KIND, keyOf(part.index), undertaking(part.index), /* replaces= */ true));
    keysAtStart = notedKeys;
  }

  private String run() {
    return part.index + "." + listedAt;
  }

  /** The value of a note that says that this client sends that part's share. */
  private String undertaking(int index) {
    return checksumOf(index) + run();
  }

  private String checksumOf(int index) {
    return Long.toHexString(shares.getOrDefault(index, 0L)) + ".";
  }

  private String versionsOf(int index) {
    long all = versions.values().stream().mapToLong(it -> it).sum();
    return versionsOfShare(index) + Long.toHexString(all);
  }

  private String versionsOfShare(int index) {
    return Long.toHexString(versions.getOrDefault(index, 0L)) + ".";
  }

  private String keyOf(int index) {
    return part.count + "." + index + "." + String.join(".", own.hashes);
  }

  private void read(Map<String, String> notes) {
    listed.clear();
    senders.clear();
    notedKeys = notes.keySet();
    heartbeats.observe(notes);
    String ownKey = keyOf(part.index);
    boolean isEarlier = true;
    for (Map.Entry<String, String> note : notes.entrySet()) {
      isEarlier &= !note.getKey().equals(ownKey);
      read(note.getKey(), note.getValue(), isEarlier);
    }
    senders.values().removeIf(heartbeats::isDead);
  }

  /** {@code isEarlier} if it was noted before this run began. */
  private void read(String key, String value, boolean isEarlier) {
    Matcher words = KEY.matcher(key);
    if (!words.matches() || Integer.parseInt(words.group(2)) != part.count) {
      return;
    }
    int index = Integer.parseInt(words.group(3));
    Sample sample = new Sample(List.of(words.group(4).split("\\.", -1)));
    if (words.group(1).isEmpty()) {
      listed.put(index, sample);
    }
    if (!sample.resembles(own)) {
      return;
    }
    if (!words.group(1).equals(END)) {
      Matcher noted = UNDERTAKING.matcher(value);
      // A run stands for no file that was written since it began.
      if (noted.matches()
          && noted.group(1).equals(checksumOf(index))
          && Integer.parseInt(noted.group(2)) != part.index
          && Long.parseLong(noted.group(3)) >= writtenAt.getOrDefault(index, 0L)) {
        senders.put(index, noted.group(2) + "." + noted.group(3));
      }
    } else if (index == part.index) {
      senders.clear();
    } else if (isEarlier && !value.equals(versionsOf(index))) {
      // Files have been written since that run ended, perhaps under the same names and sizes.
      String sender = index + ".";
      boolean isShareUnchanged = value.startsWith(versionsOfShare(index));
      senders
          .entries()
          .removeIf(
              it ->
                  it.getValue().startsWith(sender) && !(it.getKey() == index && isShareUnchanged));
    }
  }

  /**
   * Undertakes to send the share of one of these parts that nobody else sends, even after a wait.
   * Empty once all are acknowledged, which ends this run. The parts of a base may name different
   * files.
   */
  Optional<Integer> claimOneOf(Set<Integer> others, boolean base)
      throws IOException, InterruptedException {
    while (true) {
      read(client.notes(KIND));
      if (!base) {
        requireNoOtherFolder();
      }
      if (others.stream()
          .allMatch(index -> senders.get(index).stream().anyMatch(heartbeats::hasSentAll))) {
        heartbeats.finish();
        if (!base) {
          client.note(KIND, END + keyOf(part.index), versionsOf(part.index), /* replaces= */ true);
        }
        return Optional.empty();
      }
      Optional<Integer> open =
          others.stream().filter(it -> !senders.containsKey(it)).min(Comparator.naturalOrder());
      if (open.isEmpty() || !hasWaitedForOthers()) {
        heartbeats.setWaiting(true);
        pause();
      } else {
        heartbeats.setWaiting(false);
        if (claim(open.get())) {
          return open;
        }
      }
    }
  }

  void distrustEarlierRuns() {
    heartbeats.distrustEarlierRuns();
  }

  /** See {@link InputPart#notePlan}. */
  void notePlan(String replacement, Optional<Plan> plan) throws IOException, InterruptedException {
    String verdict = plan.map(Plan::toNote).orElse(REFUSED);
    var unused = client.note(KIND, keyOfPlan(replacement, run()), verdict, /* replaces= */ true);
  }

  private static String keyOfPlan(String replacement, String run) {
    return PLAN + replacement + "." + run;
  }

  /** See {@link InputPart#awaitPlan}. A refusal from before this run says nothing about it. */
  Optional<Plan> awaitPlan(int first, String replacement) throws IOException, InterruptedException {
    while (true) {
      Map<String, String> notes = client.notes(KIND);
      read(notes);
      for (String run : senders.get(first)) {
        String verdict = notes.getOrDefault(keyOfPlan(replacement, run), REFUSED);
        if (!verdict.equals(REFUSED) && heartbeats.isTrusted(run)) {
          return Optional.of(Plan.parse(verdict));
        }
      }
      if (Sets.difference(notes.keySet(), keysAtStart).stream()
          .anyMatch(key -> key.startsWith(PLAN + replacement) && notes.get(key).equals(REFUSED))) {
        throw new BadInputException(
            "The part that checks all files for --replace has refused them, and says why. Nothing was stored.");
      }
      if (senders.get(first).stream().anyMatch(heartbeats::hasSentAll)) {
        return Optional.empty(); // It has planned for other files.
      }
      if (!senders.containsKey(first) && hasWaitedForOthers() && claim(first)) {
        return Optional.empty();
      }
      pause();
    }
  }

  private boolean hasWaitedForOthers() {
    return System.nanoTime() - begun >= START_TIMEOUT.toNanos();
  }

  /** False if another part has been first. */
  private boolean claim(int index) throws IOException, InterruptedException {
    String key = CLAIM + keyOf(index);
    read(client.note(KIND, key, undertaking(index), notedKeys.contains(key)));
    return !senders.containsKey(index);
  }

  private void pause() throws InterruptedException {
    Thread.sleep(500 + 5L * part.count);
  }

  /**
   * Waits for the other parts to begin, and returns those whose shares of these files this client
   * has to send.
   */
  Set<Integer> awaitOthers() throws IOException, InterruptedException {
    long deadline = 0;
    for (int seen = 0; listed.keySet().size() < part.count; read(client.notes(KIND))) {
      if (listed.keySet().size() > seen) {
        seen = listed.keySet().size();
        deadline = System.nanoTime() + START_TIMEOUT.toNanos();
      } else if (System.nanoTime() - deadline > 0) {
        break;
      }
      pause();
    }
    Set<Integer> taken = absent().boxed().collect(toCollection(HashSet::new));
    for (int other : shares.keySet()) {
      // Files have arrived between its listing and this one.
      boolean isOpen = other != part.index && !taken.contains(other) && !senders.containsKey(other);
      if (isOpen && claim(other)) {
        taken.add(other);
      }
    }
    return taken;
  }

  private IntStream absent() {
    return IntStream.range(0, part.count)
        .filter(other -> other != part.index && !hasListed(other, own));
  }

  private boolean hasListed(int index, Sample sample) {
    return listed.get(index).stream().anyMatch(sample::resembles);
  }

  /** A part that is only behind is at files which this one has listed before. */
  private void requireNoOtherFolder() throws IOException {
    for (int other : absent().filter(listed::containsKey).toArray()) {
      if (!hasListed(part.index, Iterables.getLast(listed.get(other)))) {
        throw new IOException(
            ("Only the share of part %d was sent, and part %d has named other files, so nobody has"
                    + " sent its share of these. Have all parts name the same folder. If this one"
                    + " is this client's own, send it again without --part and --parts.")
                .formatted(part.index, other));
      }
    }
  }

  @Override
  public void close() {
    heartbeats.close();
  }
}
