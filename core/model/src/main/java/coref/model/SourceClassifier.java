package coref.model;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.features.AttributeKeys;
import coref.model.features.MentionAttributes;
import coref.model.features.MentionReading;
import coref.model.features.MentionReading.Attribute;
import coref.model.mentions.Mention;
import coref.model.sources.SourceClustering;
import coref.model.sources.SourceProfile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells which kind of source a mention comes from, so that each kind can have weights of its own.
 * Pooled with a large register, a small source's everyday words would look rare, and its typos
 * would look like the register's relatives.
 *
 * <p>Sources are not labelled. They are told by a mention's <i>layout</i>: the keys that it has and
 * the length of its context, as the bits of a long. Each type of mention has a classifier over
 * those bits, which {@link SourceClustering} learns. Source 0 is the type's largest.
 *
 * <p>Two registers may have the same keys. So the commonest {@linkplain Mention#feed feeds} have a
 * bit each too, if that shows more sources. See journal/bugs/accuracy/one-number-across-sources.md.
 */
public final class SourceClassifier {
  /**
   * Lengths of the context, in characters. A layout has a bit for each of these that its context
   * reaches.
   */
  private static final int[] CONTEXT_LENGTHS = {1, 64, 128, 256, 512, 1024};

  /** The bit of all keys that have none of their own. */
  private static final int OTHER_KEY = 0;

  private static final int FIRST_KEY = 1 + CONTEXT_LENGTHS.length;

  /** A smaller sample lacks many layouts of its own sources, and its model is soon replaced. */
  private static final int MIN_SAMPLE = 1000;

  /** Begins the key that stands for a feed. The rest is a hash, so that a model holds no id. */
  private static final String FEED = "\0feed ";

  /** Ids that begin in more ways than this name documents, and no feeds. */
  static final int MAX_FEEDS = 32;

  /** Every mention has source 0. */
  public static final SourceClassifier ONE = of(List.of());

  private final List<String> keys;
  private final Map<String, Integer> bits = new HashMap<>();

  /** The bits of all feeds. */
  private long feeds;

  /** By type, then by source. */
  private final List<List<SourceProfile>> profiles = new ArrayList<>();

  /** The mentions of all profiles. */
  private long sampled;

  private SourceClassifier(List<String> keys) {
    this.keys = keys;
    for (String key : keys) {
      feeds |= key.startsWith(FEED) ? 1L << (FIRST_KEY + bits.size()) : 0;
      bits.put(key, FIRST_KEY + bits.size());
    }
  }

  /** Finds the sources of a sample. The result depends on the order of its mentions. */
  static SourceClassifier of(List<Mention> sample) {
    SourceClassifier byKeys = of(sample, List.of());
    Map<String, Long> feeds =
        sample.stream().collect(groupingBy(SourceClassifier::feedKey, counting()));
    if (feeds.size() < 2 || feeds.size() > MAX_FEEDS) {
      return byKeys;
    }
    List<String> commonest =
        feeds.keySet().stream()
            .sorted(
                Comparator.<String>comparingLong(feed -> -feeds.get(feed))
                    .thenComparing(feed -> feed))
            .limit(SourceClustering.MAX_SOURCES)
            .toList();
    SourceClassifier byFeeds = of(sample, commonest);
    return byFeeds.countOfAllTypes() > byKeys.countOfAllTypes() ? byFeeds : byKeys;
  }

  private static String feedKey(Mention mention) {
    return FEED + Long.toHexString(Hashes.of(mention.feed()));
  }

  /** How many sources both types have together. */
  public int countOfAllTypes() {
    return profiles.stream().mapToInt(List::size).sum();
  }

  private static SourceClassifier of(List<Mention> sample, List<String> feeds) {
    List<String> keys = new ArrayList<>(feeds);
    keys.addAll(AttributeKeys.commonest(sample.stream(), Long.SIZE - FIRST_KEY - feeds.size()));
    SourceClassifier sources = new SourceClassifier(keys);
    for (Mention.Type type : Mention.Type.values()) {
      List<Mention> mentions = sample.stream().filter(mention -> mention.type() == type).toList();
      sources.addType(
          SourceClustering.profiles(
              mentions, it -> sources.ownLayout(new MentionReading(it)), sources.feeds));
    }
    return sources;
  }

  private void addType(List<SourceProfile> ofType) {
    profiles.add(ofType);
    sampled += ofType.stream().mapToLong(SourceProfile::mentions).sum();
  }

  /** How many sources the type with the most has. */
  public int count() {
    return profiles.stream().mapToInt(List::size).max().orElseThrow();
  }

  int count(Mention.Type type) {
    return profiles.get(type.ordinal()).size();
  }

  /** The number of the mention's source. */
  public int of(Mention mention) {
    return count(mention.type()) == 1 ? 0 : of(new MentionReading(mention));
  }

  int of(MentionReading mention) {
    List<SourceProfile> candidates = profilesOf(mention);
    return candidates.size() == 1 ? 0 : SourceProfile.likeliest(candidates, layout(mention));
  }

  /** Whether the sample had mentions with this layout, or with a less likely one. */
  boolean isFamiliar(Mention mention) {
    return isFamiliar(new MentionReading(mention));
  }

  private boolean isFamiliar(MentionReading mention) {
    long layout = layout(mention);
    List<SourceProfile> candidates = profilesOf(mention);
    int source = candidates.size() == 1 ? 0 : SourceProfile.likeliest(candidates, layout);
    return candidates.get(source).isFamiliar(layout);
  }

  /**
   * Whether it is not familiar, although the sample was large enough to show what is. A known
   * source that begins to give birth dates or identifiers is not a new one: its other values still
   * have their weights, and are what ties that late evidence to its earlier mentions.
   */
  boolean isOfNewSource(MentionReading mention) {
    return sampled >= MIN_SAMPLE
        && !isFamiliar(mention)
        && !isFamiliar(unidentified(mention.mention()));
  }

  private static Mention unidentified(Mention mention) {
    Map<String, String> attrs = new HashMap<>(MentionAttributes.of(mention));
    boolean person = mention.type() == Mention.Type.PERSON;
    attrs
        .keySet()
        .removeIf(
            key ->
                AttributeKeys.identity(key).equals("birth_date")
                    || AttributeKeys.namesIdentifier(key, person));
    return new Mention(
        mention.id(), null, mention.type(), mention.name(), attrs, mention.context());
  }

  /** Whether the sample had a mention with just this layout. */
  public boolean hasSeen(Mention mention) {
    long layout = layout(new MentionReading(mention));
    return profiles.get(mention.type().ordinal()).stream().anyMatch(source -> source.had(layout));
  }

  /**
   * The Good-Turing estimate of the share of further mentions of these sources whose layout is
   * unseen.
   */
  public double unseenShare() {
    return profiles.stream().flatMap(List::stream).mapToDouble(SourceProfile::seenOnce).sum()
        / (1 + profiles.stream().flatMap(List::stream).mapToLong(SourceProfile::mentions).sum());
  }

  /** A feed that the sample lacked is taken for the largest that has such mentions. */
  private long layout(MentionReading mention) {
    long layout = ownLayout(mention);
    if (feeds == 0 || (layout & feeds) != 0) {
      return layout;
    }
    for (long rest = feeds; rest != 0; rest &= rest - 1) {
      long inFeed = layout | Long.lowestOneBit(rest);
      if (profilesOf(mention).stream().anyMatch(it -> it.isFamiliar(inFeed))) {
        return inFeed;
      }
    }
    return layout;
  }

  private List<SourceProfile> profilesOf(MentionReading mention) {
    return profiles.get(mention.mention().type().ordinal());
  }

  private long ownLayout(MentionReading reading) {
    Mention mention = reading.mention();
    Integer feed = feeds == 0 ? null : bits.get(feedKey(mention));
    long layout = feed == null ? 0 : 1L << feed;
    for (Attribute attribute : reading.attributesWithinLimit()) {
      Integer bit = bits.get(attribute.key().sent());
      layout |=
          1L << (bit != null ? bit : bits.getOrDefault(attribute.key().identity(), OTHER_KEY));
    }
    int length = mention.context() == null ? 0 : mention.context().length();
    for (int i = 0; i < CONTEXT_LENGTHS.length && length >= CONTEXT_LENGTHS[i]; i++) {
      layout |= 2L << i;
    }
    return layout;
  }

  public void writeTo(ByteWriter out) {
    out.varint(keys.size());
    keys.forEach(out::string);
    for (List<SourceProfile> ofType : profiles) {
      out.varint(ofType.size());
      ofType.forEach(profile -> profile.writeTo(out));
    }
  }

  public static SourceClassifier read(ByteReader in) {
    List<String> keys = new ArrayList<>();
    for (int left = in.items(); left > 0; left--) {
      keys.add(in.string());
    }
    SourceClassifier sources = new SourceClassifier(keys);
    for (int type = 0; type < Mention.Type.values().length; type++) {
      List<SourceProfile> ofType = new ArrayList<>();
      for (int left = in.items(); left > 0; left--) {
        ofType.add(SourceProfile.read(in));
      }
      Objects.checkIndex(ofType.size() - 1, SourceClustering.MAX_SOURCES);
      sources.addType(ofType);
    }
    return sources;
  }
}
