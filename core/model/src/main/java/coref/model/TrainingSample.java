package coref.model;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.factors.Weights;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeLimit;
import coref.model.features.Features;
import coref.model.features.MentionAttributes;
import coref.model.features.ParsedName;
import coref.model.features.ReadingRules;
import coref.model.fitting.SampledMention;
import coref.model.fitting.WeightEstimator;
import coref.model.mentions.Mention;
import coref.model.sampling.GroupReservoir;
import coref.model.sampling.NameVariantSample;
import coref.model.sampling.WordCounts;
import coref.model.sampling.WrittenSample;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A bounded sample of a corpus, to fit a model on. It depends on the set of mentions offered, not
 * on their order.
 *
 * <p>It has three parts. A uniform sample shows how common each value is, but in a large corpus
 * hardly ever holds two mentions of one entity. A cluster sample of whole <i>surname blocks</i>
 * (all who have one family name, or one first word) shows how an entity's mentions differ, and how
 * relatives do. The third has only {@linkplain NameVariantSample names}.
 */
public final class TrainingSample {
  private static final int UNIFORM = 40_000;
  private static final int BY_SURNAME_BLOCK = 15_000;
  private static final int PER_SURNAME_BLOCK = 400;
  private static final int BY_PERSON = 80_000;
  private static final int UNEVEN_PARTS = 4;

  /**
   * If only one mention in this many is drawn, a word that the sample lacks may have a hundred
   * mentions.
   */
  private static final int SPARSE_RATIO = 50;

  // In characters.
  private static final int MAX_CONTEXT = 2500;
  private static final int MAX_NAME = 1000;
  private static final int MAX_ID = 200;

  /** The fit reads the attributes under so many keys, the commonest. It learns about far fewer. */
  private static final int MAX_KEYS = 512;

  /** Its mentions take no more than this, however long they are. */
  public static final long MAX_BYTES = (UNIFORM + BY_SURNAME_BLOCK) * 1024L;

  // What the fit holds for each, as measured on registers, texts and long lists of codes.
  private static final int FIT_BYTES_PER_MENTION = 1000;
  private static final int FIT_BYTES_PER_FIELD = 100;
  private static final int FIT_BYTES_PER_TOKEN = 60;

  /** Their features stand for those of all. */
  private static final int MEASURED_MENTIONS = 500;

  private final long[] offered = new long[Mention.Type.values().length];
  private final GroupReservoir uniform;
  private final GroupReservoir surnameBlocks;
  private final NameVariantSample variants;
  private WordCounts words = new WordCounts();

  /**
   * An empty sample of one of {@code parts} equal, random shares of a corpus. All parts together
   * take about as many bytes as a sample of the whole.
   */
  public TrainingSample(int parts) {
    this(parts, share(PER_SURNAME_BLOCK, parts), 0);
  }

  /**
   * An empty sample of a part, for {@link #toBytesAsPart} and {@link #sources}. It draws only those
   * variants of names that the former keeps.
   */
  public static TrainingSample ofOnePartAmong(int parts) {
    TrainingSample whole = new TrainingSample(1);
    return new TrainingSample(
        whole.uniform,
        whole.surnameBlocks,
        parts < 2 * UNEVEN_PARTS ? whole.variants : keptOfOnePartAmong(parts).variants);
  }

  private static TrainingSample keptOfOnePartAmong(int parts) {
    return new TrainingSample(
        Math.max(1, parts / UNEVEN_PARTS), PER_SURNAME_BLOCK, 2 * PER_SURNAME_BLOCK);
  }

  private TrainingSample(
      GroupReservoir uniform, GroupReservoir surnameBlocks, NameVariantSample variants) {
    this.uniform = uniform;
    this.surnameBlocks = surnameBlocks;
    this.variants = variants;
  }

  private TrainingSample(int parts, int perGroup, int spareRoom) {
    uniform = new GroupReservoir(share(UNIFORM, parts), 1);
    surnameBlocks = new GroupReservoir(share(BY_SURNAME_BLOCK, parts) + spareRoom, perGroup);
    variants = new NameVariantSample(share(BY_PERSON, parts) + spareRoom, perGroup);
  }

  /** With a margin for chance, so that the parts nearly always hold all that the whole would. */
  private static int share(int whole, int parts) {
    double mean = (double) whole / parts;
    return parts == 1 ? whole : (int) (mean + 4 * Math.sqrt(mean) + 2);
  }

  public void offer(Mention mention) {
    offer(mention, ParsedName.of(mention));
  }

  /** The same, for a caller that has read the name already. */
  public void offer(Mention mention, ParsedName name) {
    offer(mention, name, () -> mention);
  }

  /** Offers a mention in its binary form, of which no more is decoded than the sample needs. */
  public void offer(byte[] mention) {
    Mention head = Mention.readHead(new ByteReader(mention));
    offer(mention, head, ParsedName.of(head));
  }

  void offer(byte[] mention, Mention head, ParsedName name) {
    offer(head, name, () -> Mention.readFrom(new ByteReader(mention)));
  }

  private void offer(Mention mention, ParsedName name, Supplier<Mention> whole) {
    offered[mention.type().ordinal()]++;
    // Shards are ranges of the id's hash, and must not be ranges of this one.
    long id = Hashes.of(Hashes.of(mention.id()), UNIFORM);
    long surnameBlock = surnameBlockOf(mention.type(), name);
    if (mention.type() == Mention.Type.PERSON) {
      variants.offer(whole.get(), name.words());
    }
    if (uniform.wants(id) || surnameBlocks.wants(surnameBlock)) {
      ByteWriter out = new ByteWriter(512);
      trimmed(whole.get()).writeTo(out);
      byte[] bytes = out.toBytes();
      uniform.offer(id, 0, bytes);
      // A surname block that is too large is subsampled by whole names, so that its entities stay
      // whole.
      long words =
          WordNormalizer.phoneticCode(
              name.words().get(0) + name.words().get(name.words().size() - 1));
      surnameBlocks.offer(surnameBlock, Hashes.of(surnameBlock, words) << 32 | id >>> 32, bytes);
    }
  }

  private static long surnameBlockOf(Mention.Type type, ParsedName name) {
    return Hashes.of(
        type.ordinal(), WordNormalizer.phoneticCode(name.surname(type == Mention.Type.PERSON)));
  }

  /** Only what the features are read from, so that its size is bounded. */
  private static Mention trimmed(Mention mention) {
    return new Mention(
        mention.id().length() <= MAX_ID
            ? mention.id()
            : mention.feed() + ":" + shortId(mention.id()),
        mention.hasFiling() ? shortId(mention.doc()) : null,
        mention.type(),
        AttributeLimit.cut(mention.name(), MAX_NAME),
        AttributeLimit.apply(MentionAttributes.of(mention)),
        mention.context() == null ? null : AttributeLimit.cut(mention.context(), MAX_CONTEXT));
  }

  private static String shortId(String id) {
    return id.length() <= MAX_ID ? id : Long.toHexString(Hashes.of(id));
  }

  /** Adds the sample of a disjoint share, as written by {@link #toBytes}. */
  public void merge(byte[] part) {
    ByteReader in = new ByteReader(part);
    for (int type = 0; type < offered.length; type++) {
      offered[type] += in.varint();
    }
    uniform.merge(in);
    surnameBlocks.merge(in);
    variants.merge(in);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    for (long count : offered) {
      out.varint(count);
    }
    uniform.writeTo(out);
    surnameBlocks.writeTo(out);
    variants.writeTo(out);
    return out.toBytes();
  }

  /**
   * As much of it as {@link #merge} needs of one of so many parts of a corpus. They need not be
   * random shares: one may be {@value #UNEVEN_PARTS} times the mean, and hold whole surname blocks.
   */
  public byte[] toBytesAsPart(int parts) {
    TrainingSample part = keptOfOnePartAmong(parts);
    part.merge(toBytes());
    return part.toBytes();
  }

  /**
   * Adds those of another sample's mentions of one type that are wanted, and estimates how many of
   * them were offered.
   */
  public void mergeOnly(TrainingSample other, Mention.Type type, Predicate<Mention> wanted) {
    List<Mention> drawn = other.uniformMentions(type);
    double share =
        drawn.isEmpty() ? 1 : (double) drawn.stream().filter(wanted).count() / drawn.size();
    long count = Math.round(share * other.offered(type));
    if (count == 0) {
      return;
    }
    offered[type.ordinal()] += count;
    Predicate<byte[]> kept = bytes -> decode(bytes).type() == type && wanted.test(decode(bytes));
    uniform.mergeOnly(other.uniform, kept);
    surnameBlocks.mergeOnly(other.surnameBlocks, kept);
    if (type == Mention.Type.PERSON) {
      ByteWriter names = new ByteWriter();
      other.variants.writeTo(names);
      variants.merge(new ByteReader(names.toBytes()));
    }
  }

  /** Of its mentions. */
  public long bytes() {
    return items().mapToLong(bytes -> bytes.length).sum();
  }

  /** About how much memory a fit to it takes, besides the sample itself. */
  long bytesToFit() {
    double each =
        items()
            .limit(MEASURED_MENTIONS)
            .map(bytes -> Features.of(decode(bytes)))
            .mapToLong(
                it ->
                    FIT_BYTES_PER_MENTION
                        + (long) FIT_BYTES_PER_FIELD * it.fields().size()
                        + (long) FIT_BYTES_PER_TOKEN * it.tokens())
            .average()
            .orElse(0);
    return (long) (each * items().mapToLong(Hashes::of).distinct().count());
  }

  private Stream<byte[]> items() {
    return Stream.concat(uniform.items().stream(), surnameBlocks.items().stream());
  }

  /** Takes a quarter off the room of each part. */
  void shrink() {
    uniform.shrink();
    surnameBlocks.shrink();
    variants.shrink();
  }

  /** How many mentions were offered, kept or not. */
  public long offered() {
    return offered[0] + offered[1];
  }

  public long offered(Mention.Type type) {
    return offered[type.ordinal()];
  }

  /**
   * The share of the offered mentions that are left if each id counts once. It is exactly 1 unless
   * the sample shows more repeats and revisions than chance could explain.
   */
  public double distinctShare() {
    double error = uniform.isComplete() ? 0 : 4 / Math.sqrt(uniform.items().size());
    double share = uniform.estimatedGroups() / offered();
    return share < 1 - error ? share : 1;
  }

  /** Whether it is so small a share of the corpus that {@link WordCounts} would tell more. */
  public boolean isSparse() {
    return isSparseAmong(offered());
  }

  /** The same for the sample of a corpus of this size. */
  public static boolean isSparseAmong(long mentions) {
    return mentions > SPARSE_RATIO * UNIFORM;
  }

  /** Gives it the counts of the whole corpus. */
  public void setWords(WordCounts words) {
    this.words = words;
  }

  /** The weights that were fitted to it, with what the counts of the whole corpus add. */
  Weights refine(Weights weights) {
    Mention.Type type = weights.person() ? Mention.Type.PERSON : Mention.Type.COMPANY;
    return words.refine(weights, type, offered[type.ordinal()]);
  }

  /** Treats the sample as one of a corpus this many times as large, which is yet to come. */
  public void extrapolate(double times) {
    for (int type = 0; type < offered.length; type++) {
      offered[type] = (long) Math.ceil(offered[type] * times);
    }
  }

  /**
   * The mentions of the surname blocks that it holds. Among them, namesakes are as dense as in the
   * corpus.
   */
  public List<Mention> surnameBlocks(Mention.Type type) {
    return new TreeMap<>(mentions(surnameBlocks, type))
        .values().stream().map(TrainingSample::decode).toList();
  }

  /** The mentions that were drawn uniformly. */
  public List<Mention> uniformMentions() {
    return uniform.items().stream().map(TrainingSample::decode).toList();
  }

  public List<Mention> uniformMentions(Mention.Type type) {
    return uniformMentions().stream().filter(mention -> mention.type() == type).toList();
  }

  /** The sources that it shows. */
  public SourceClassifier sources() {
    Map<Long, Mention> all = new TreeMap<>();
    for (GroupReservoir reservoir : List.of(uniform, surnameBlocks)) {
      for (byte[] bytes : reservoir.items()) {
        Mention mention = Mention.readFrom(new ByteReader(bytes));
        all.put(Hashes.of(mention.id()), mention);
      }
    }
    return SourceClassifier.of(List.copyOf(all.values()));
  }

  /** What {@link ReadingRules} are inferred from. */
  WrittenSample asWritten(Mention.Type type) {
    Map<Long, byte[]> drawn = new TreeMap<>(mentions(uniform, type));
    Map<Long, byte[]> others = new TreeMap<>(mentions(surnameBlocks, type));
    others.keySet().removeAll(drawn.keySet());
    return new WrittenSample(
        () -> drawn.values().stream().map(TrainingSample::decode),
        () -> others.values().stream().map(TrainingSample::decode),
        offered[type.ordinal()]);
  }

  /** The fit of one type's weights, with each mention's features as {@code reading} gives them. */
  WeightEstimator fit(Mention.Type type, Function<Mention, Features> reading) {
    Map<Long, byte[]> drawn = mentions(uniform, type);
    Map<Long, byte[]> bySurnameBlock = mentions(surnameBlocks, type);
    Map<Long, byte[]> all = new TreeMap<>(drawn);
    all.putAll(bySurnameBlock);
    // Mentions are decoded one at a time, since all of them together may have millions of keys.
    Set<String> keys =
        new HashSet<>(
            AttributeKeys.commonest(all.values().stream().map(TrainingSample::decode), MAX_KEYS));
    keys.add("context");
    List<SampledMention> observations = new ArrayList<>();
    all.forEach(
        (id, mention) ->
            observations.add(
                new SampledMention(
                    reading.apply(decode(mention)).withFields(field -> keys.contains(field.key())),
                    drawn.containsKey(id),
                    uniform.isComplete() || bySurnameBlock.containsKey(id))));
    return new WeightEstimator(
        type == Mention.Type.PERSON, offered[type.ordinal()], observations, variants);
  }

  /** In their binary form, by the hashes of their ids. */
  private static Map<Long, byte[]> mentions(GroupReservoir reservoir, Mention.Type type) {
    Map<Long, byte[]> mentions = new HashMap<>();
    for (byte[] bytes : reservoir.items()) {
      Mention head = Mention.readHead(new ByteReader(bytes));
      if (head.type() == type) {
        mentions.put(Hashes.of(head.id()), bytes);
      }
    }
    return mentions;
  }

  private static Mention decode(byte[] mention) {
    return Mention.readFrom(new ByteReader(mention));
  }
}
