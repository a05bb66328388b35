package coref.model;

import coref.model.blocking.BlockingKeys;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.WeightedValue;
import coref.model.factors.ConstraintFactor;
import coref.model.factors.DocumentFactor;
import coref.model.factors.EntitySignature;
import coref.model.factors.MultiValuedFactor;
import coref.model.factors.SingleValuedFactor;
import coref.model.factors.SourcePriorFactor;
import coref.model.factors.TfIdfVector;
import coref.model.factors.TokenWeighting;
import coref.model.factors.TopicFactor;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sufficient statistics of a set of mentions of one type. Its score depends on the set alone,
 * and a change costs what it moves. Not thread-safe, even to ask for a gain.
 *
 * <p>The score is the log odds that the mentions are one entity and not one each. It is the sum of
 * three kinds of factor: the {@linkplain Weights#prior prior}, a {@link SingleValuedFactor} for
 * each thing that an entity has one of, and its {@link MultiValuedFactor}; and of any {@link
 * TopicFactor}, {@link DocumentFactor} and {@link ConstraintFactor}. docs/model.md gives the
 * reasons.
 */
public final class Summary {
  /** The gain of joining a person and a company: far below any other, and safe to add to. */
  private static final long NEVER = Long.MIN_VALUE / 1024;

  private static final int TRAITS = SingleValuedField.ALL.size();
  private static final int DOCUMENTED = 2 << TRAITS;
  private static final int TIED = 4 << TRAITS;
  private static final int WITH_TOPICS = 8 << TRAITS;

  /** By trait; null where no mention ever gave one. */
  private final SingleValuedFactor[] slots = new SingleValuedFactor[TRAITS];

  private final MultiValuedFactor circumstances;

  /** Those of the mentions' type and commonest source; null before the first mention. */
  private Weights weights;

  /** Null if the type has only one source. */
  private SourcePriorFactor sources;

  /** Null unless an analyst has decided on one of the mentions. */
  private ConstraintFactor ties;

  /** Null unless one of the mentions is in a document that counts. */
  private DocumentFactor documents;

  /** Null unless one of the mentions has a long text that counts. */
  private TopicFactor topics;

  private long size;
  private long score;

  Summary() {
    this(null, 0, new MultiValuedFactor());
  }

  private Summary(Weights weights, long size, MultiValuedFactor circumstances) {
    this.weights = weights;
    this.size = size;
    this.circumstances = circumstances;
  }

  static Summary of(Features features, List<Weights> bySource, int source, CommonValues common) {
    Weights weights = bySource.get(source);
    WeightedValue name =
        common.limit(
            ValueWeighting.of(SingleValuedField.NAME, features, weights),
            features,
            weights.person(),
            weights.unique());
    Summary summary =
        new Summary(
            weights,
            1,
            TokenWeighting.of(features.fields(), weights.ambiguity(name), weights, bySource));
    summary.sources = bySource.size() == 1 ? null : SourcePriorFactor.of(bySource, source, name);
    for (SingleValuedField trait : SingleValuedField.ALL) {
      WeightedValue value =
          trait == SingleValuedField.NAME ? name : ValueWeighting.of(trait, features, weights);
      boolean ignored =
          trait == SingleValuedField.IDENTIFIER
              && common.ignoresIdentifier(features, weights.person());
      if (value != null && !ignored) {
        summary.slots[trait.ordinal()] =
            new SingleValuedFactor(weights.noise().get(trait.ordinal()), value);
      }
    }
    summary.topics = TfIdfVector.of(features, name, weights);
    summary.documents = DocumentFactor.of(features, weights);
    return summary;
  }

  /**
   * Takes a {@linkplain coref.model.mentions.Mention#placeholder placeholder}'s name away, and with
   * it all keys.
   */
  Summary blanked() {
    Arrays.fill(slots, null);
    return this;
  }

  /** Whether it is of a placeholder, and so has not even a name. */
  public boolean isBlank() {
    return !has(SingleValuedField.NAME.ordinal());
  }

  /** Gives a single mention the {@linkplain Decision#tie ties} of its decisions. Returns this. */
  public Summary tie(long[] ends) {
    ties = ends.length == 0 ? null : ConstraintFactor.of(ends);
    return this;
  }

  /** How many mentions. */
  public long size() {
    return size;
  }

  /** The entity's term of the corpus's score, in 1/{@link FixedPoint#NAT}. One mention scores 0. */
  public long score() {
    return score;
  }

  /** The score by named factor. The terms add up to {@link #score}. */
  public Map<String, Long> terms() {
    Map<String, Long> terms = new LinkedHashMap<>();
    terms.put("prior", prior(size, sources));
    for (SingleValuedField trait : SingleValuedField.ALL) {
      terms.put(trait.label(), has(trait.ordinal()) ? slots[trait.ordinal()].score() : 0);
    }
    terms.put("attributes_and_context", circumstances.shared());
    terms.put("spread", circumstances.spread());
    terms.put("topics", topical());
    terms.put("documents", documented());
    terms.put("decisions", decided());
    return terms;
  }

  /** The weight of its name, birth date and identifier: how well it can be told from a relative. */
  public int telling() {
    double nats = 0;
    for (SingleValuedFactor slot : slots) {
      nats += slot == null || slot.leader() == null ? 0 : slot.leader().nats();
    }
    return (int) (nats * FixedPoint.NAT);
  }

  /** How many values of the mentions' traits rival the entity's commonest. Takes constant time. */
  public long dissent() {
    long dissent = 0;
    for (SingleValuedFactor slot : slots) {
      dissent += slot == null ? 0 : slot.dissent();
    }
    return dissent;
  }

  /** How many distinct values rival the commonest, without their own variants. Costs the values. */
  public long rivals() {
    long[] rivals = {0};
    for (SingleValuedFactor slot : slots) {
      if (slot != null && slot.dissent() > 0) {
        slot.forEachRelation(relation -> rivals[0] += relation.isRivalry() ? 1 : 0);
      }
    }
    return rivals[0];
  }

  /**
   * Adds a disjoint set of the same type, which stays unchanged. Costs the size of {@code other}.
   */
  public void add(Summary other) {
    if (size == 0) {
      weights = other.weights;
      sources = null;
      Arrays.fill(slots, null);
      documents = null;
      topics = null;
    } else if (!sameType(other)) {
      throw new IllegalArgumentException("A person and a company cannot be one entity");
    }
    change(other, 1);
  }

  /** Takes a subset away, which stays unchanged. Costs the size of {@code part}. */
  public void remove(Summary part) {
    change(part, -1);
  }

  /** f(this + other) - f(this) - f(other). Changes neither; costs the smaller of the two. */
  public long gain(Summary other) {
    if (other.size > size) {
      return other.gain(this);
    }
    return sameType(other) ? scoreWith(other, 1) - score - other.score : NEVER;
  }

  /**
   * The {@link #gain} if that reaches {@code floor}, and otherwise any number below the floor. Most
   * pairs that a search tries are far below, and their commonest values show that at a fraction of
   * the cost. That is a judgement and no bound: very seldom it overlooks a gain.
   */
  public long gainAbove(Summary other, long floor) {
    if (other.size > size) {
      return other.gainAbove(this, floor);
    }
    if (other.size == 0 || !sameType(other) || (ties != null && other.ties != null)) {
      return gain(other);
    }
    if (!isAlike(other)) {
      return gain(other);
    }
    long gain =
        prior(size + other.size, sourcesWith(other, 1))
            - prior(size, sources)
            - prior(other.size, other.sources);
    gain +=
        circumstances.scoreWith(other.circumstances, 1)
            - circumstances.score()
            - other.circumstances.score();
    gain += topicalWith(other, 1) - topical() - other.topical();
    gain += documentedWith(other, 1) - documented() - other.documented();
    long hope = gain;
    for (int t = 0; t < TRAITS; t++) {
      hope += has(t) && other.has(t) ? slots[t].gainAtBest(other.slots[t]) : 0;
    }
    // The name is the dearest to compare, and so the last.
    for (int t = TRAITS - 1; t >= 0 && hope >= floor; t--) {
      hope -= has(t) && other.has(t) ? slots[t].lossByRivalry(other.slots[t]) : 0;
    }
    if (hope < floor) {
      return hope;
    }
    for (int t = 0; t < TRAITS; t++) {
      if (has(t) && other.has(t)) {
        gain += slots[t].scoreWith(other.slots[t], 1) - slots[t].score() - other.slots[t].score();
      }
    }
    return gain;
  }

  /** f(this) - f(this - part) - f(part), for a subset. Changes neither; costs the part. */
  public long hold(Summary part) {
    return score - scoreWith(part, -1) - part.score;
  }

  private void change(Summary other, int sign) {
    size += sign * other.size;
    sources = sourcesWith(other, sign);
    if (sources != null) {
      weights = sources.commonest();
      Arrays.setAll(slots, t -> has(t) ? slotUnder(weights, t) : null);
    }
    circumstances.add(other.circumstances, sign);
    if (other.topics != null) {
      topics = topics == null ? new TopicFactor() : topics;
      topics.add(other.topics, sign);
    }
    if (other.documents != null) {
      documents = documents == null ? new DocumentFactor() : documents;
      documents.add(other.documents, sign);
    }
    if (other.ties != null) {
      ties = ties == null ? new ConstraintFactor() : ties;
      ties.add(other.ties, sign);
    }
    for (int t = 0; t < TRAITS; t++) {
      if (other.has(t)) {
        if (slots[t] == null) {
          slots[t] = new SingleValuedFactor(weights.noise().get(t));
        }
        slots[t].add(has(t) ? other.slots[t] : other.slotUnder(weights, t), sign);
      }
    }
    addUpScore();
  }

  private void addUpScore() {
    score = prior(size, sources) + circumstances.score() + topical() + documented() + decided();
    for (SingleValuedFactor slot : slots) {
      score += slot == null ? 0 : slot.score();
    }
  }

  private long scoreWith(Summary other, int sign) {
    long mentions = size + sign * other.size;
    if (mentions <= 1) {
      return 0;
    }
    SourcePriorFactor mixed = sourcesWith(other, sign);
    Weights commonest = mixed == null ? weights : mixed.commonest();
    long sum = prior(mentions, mixed) + circumstances.scoreWith(other.circumstances, sign);
    sum += topicalWith(other, sign) + documentedWith(other, sign);
    sum +=
        ties == null || other.ties == null
            ? decided() + other.decided()
            : ties.scoreWith(other.ties, sign);
    for (int t = 0; t < TRAITS; t++) {
      if (has(t)) {
        SingleValuedFactor slot = mixed == null ? slots[t] : slotUnder(commonest, t);
        sum += other.has(t) ? slot.scoreWith(other.slots[t], sign) : slot.score();
      } else if (other.has(t)) {
        sum += (mixed == null ? other.slots[t] : other.slotUnder(commonest, t)).score();
      }
    }
    return sum;
  }

  private long topical() {
    return topics == null ? 0 : topics.score();
  }

  private long topicalWith(Summary other, int sign) {
    return topics == null || other.topics == null
        ? topical() + other.topical()
        : topics.scoreWith(other.topics, sign);
  }

  private long documented() {
    return documents == null ? 0 : documents.score();
  }

  private long documentedWith(Summary other, int sign) {
    return documents == null || other.documents == null
        ? documented() + other.documented()
        : documents.scoreWith(other.documents, sign);
  }

  private long decided() {
    return ties == null ? 0 : ties.score();
  }

  private long prior(long mentions, SourcePriorFactor of) {
    return mentions <= 1 ? 0 : of == null ? weights.prior(mentions) : of.prior();
  }

  private SourcePriorFactor sourcesWith(Summary other, int sign) {
    if (sources == null || other.sources == null) {
      return sources == null ? other.sources : sources;
    }
    return sources.with(other.sources, sign);
  }

  private SingleValuedFactor slotUnder(Weights source, int trait) {
    return slots[trait].under(source.noise().get(trait));
  }

  /** Whether both have one commonest source. Their sum then has it too. */
  @SuppressWarnings("ReferenceEquality") // A model has each of its weights once.
  private boolean isAlike(Summary other) {
    return sources == null || weights == other.weights;
  }

  private boolean has(int trait) {
    return slots[trait] != null && !slots[trait].isEmpty();
  }

  private boolean sameType(Summary other) {
    return other.size == 0 || weights.person() == other.weights.person();
  }

  /**
   * Of a single mention: distinct hashes, one of which it probably shares with another mention of
   * its entity, and with few others. Mentions of different types share none.
   */
  public long[] keys() {
    if (isBlank()) {
      return new long[0];
    }
    long[] keys = keySource().all();
    return documents == null ? keys : documents.addKey(keys, leader(SingleValuedField.NAME));
  }

  /** Of a single mention: the hash of its name, alike for the usual ways to write one name. */
  public long nameKey() {
    return keySource().nameKey();
  }

  /** Of a single mention: a hash that divides the mentions of a very common name, by entity. */
  public long furtherKey() {
    return keySource().furtherKey();
  }

  /** Of a mention or a few: keys that the index has no room for, since many may hold them. */
  public long[] coarseKeys() {
    return isBlank() ? new long[0] : keySource().coarse();
  }

  /** Hashes of its name, birth date and heaviest values: what tells it from others with its key. */
  public int[] valueHashes() {
    return keySource().valueHashes();
  }

  /** Its {@link EntitySignature}. */
  public int signature() {
    return EntitySignature.of(
        slots[SingleValuedField.NAME.ordinal()],
        slots[SingleValuedField.BIRTH_DATE.ordinal()],
        slots[SingleValuedField.IDENTIFIER.ordinal()]);
  }

  private BlockingKeys keySource() {
    return new BlockingKeys(
        weights,
        leader(SingleValuedField.NAME),
        leader(SingleValuedField.BIRTH_DATE),
        leader(SingleValuedField.IDENTIFIER),
        circumstances,
        topics);
  }

  private WeightedValue leader(SingleValuedField trait) {
    return has(trait.ordinal()) ? slots[trait.ordinal()].leader() : null;
  }

  /**
   * The size; a bit for the type, one for each trait that is given, and one each for documents,
   * ties and topics; the circumstances; the sources; the topics; the documents; the ties; the
   * slots. Equal sets write equal bytes.
   */
  public void writeTo(ByteWriter out) {
    writeTo(out, null);
  }

  /**
   * Writes a subset in about a quarter of the bytes, by referring to this summary's values. This
   * one must have been written since it last changed.
   */
  public void writePart(Summary part, ByteWriter out) {
    part.writeTo(out, this);
  }

  /** Reads what {@link #writePart} wrote. This must not have changed since it was read itself. */
  public Summary readPart(ByteReader in) {
    List<Weights> bySource =
        sources == null ? Collections.singletonList(weights) : sources.weights();
    return read(in, bySource, bySource, this);
  }

  private void writeTo(ByteWriter out, Summary whole) {
    out.varint(size);
    if (size == 0) {
      return;
    }
    int flags = weights.person() ? 1 : 0;
    for (int t = 0; t < TRAITS; t++) {
      flags |= has(t) ? 2 << t : 0;
    }
    boolean documented = documents != null && !documents.isEmpty();
    boolean topical = topics != null && !topics.isEmpty();
    flags |= topical ? WITH_TOPICS : 0;
    flags |= documented ? DOCUMENTED : 0;
    boolean tied = ties != null && !ties.isEmpty();
    circumstances.writeTo(
        out.varint(flags | (tied ? TIED : 0)), whole == null ? null : whole.circumstances);
    if (sources != null) {
      sources.writeTo(out);
    }
    if (topical) {
      topics.writeTo(out, whole == null ? null : whole.topics);
    }
    if (documented) {
      documents.writeTo(out, whole == null ? null : whole.documents);
    }
    if (tied) {
      ties.writeTo(out);
    }
    for (int t = 0; t < TRAITS; t++) {
      if (has(t)) {
        slots[t].writeTo(out, size == 1, whole == null ? null : whole.slots[t]);
      }
    }
  }

  static Summary read(
      ByteReader in, List<Weights> persons, List<Weights> companies, Summary whole) {
    long size = in.varint();
    if (size == 0) {
      return new Summary();
    }
    int flags = in.count();
    List<Weights> bySource = (flags & 1) == 1 ? persons : companies;
    MultiValuedFactor circumstances =
        MultiValuedFactor.read(in, size, whole == null ? null : whole.circumstances);
    SourcePriorFactor sources =
        bySource.size() == 1 ? null : SourcePriorFactor.read(in, size, bySource);
    Weights weights = sources == null ? bySource.get(0) : sources.commonest();
    Summary summary = new Summary(weights, size, circumstances);
    summary.sources = sources;
    if ((flags & WITH_TOPICS) != 0) {
      summary.topics = TopicFactor.read(in, whole == null ? null : whole.topics);
    }
    if ((flags & DOCUMENTED) != 0) {
      summary.documents = DocumentFactor.read(in, whole == null ? null : whole.documents);
    }
    summary.ties = (flags & TIED) == 0 ? null : ConstraintFactor.of(in.longs());
    for (int t = 0; t < TRAITS; t++) {
      if ((flags & 2 << t) != 0) {
        summary.slots[t] =
            SingleValuedFactor.read(
                in, weights.noise().get(t), size == 1, whole == null ? null : whole.slots[t]);
      }
    }
    summary.addUpScore();
    return summary;
  }
}
