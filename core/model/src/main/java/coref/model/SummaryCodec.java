package coref.model;

import static coref.model.Summary.FIELDS;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.factors.ConstraintFactor;
import coref.model.factors.Corroboration;
import coref.model.factors.DocumentFactor;
import coref.model.factors.MultiValuedFactor;
import coref.model.factors.SingleValuedFactor;
import coref.model.factors.SourcePriorFactor;
import coref.model.factors.TopicFactor;
import coref.model.factors.Weights;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The bytes of a {@link Summary}: the size; a bit for the type, one for each single-valued field
 * that is given, and one each for documents, constraints, topics, omitted values and corroboration;
 * then the factors: multi-valued, the count of omitted values, sources, corroboration, topics,
 * documents, constraints, single-valued. A subset refers to the values of its {@code whole}, which
 * is otherwise null.
 */
final class SummaryCodec {
  private static final int HAS_DOCUMENTS = 2 << FIELDS;
  private static final int HAS_CONSTRAINTS = 4 << FIELDS;
  private static final int HAS_TOPICS = 8 << FIELDS;
  private static final int HAS_OMITTED = 16 << FIELDS;
  private static final int HAS_CORROBORATION = 32 << FIELDS;

  private SummaryCodec() {}

  static void write(Summary summary, ByteWriter out, Summary whole) {
    out.varint(summary.size);
    if (summary.size == 0) {
      return;
    }
    int flags = summary.weights.person() ? 1 : 0;
    for (int t = 0; t < FIELDS; t++) {
      flags |= summary.has(t) ? 2 << t : 0;
    }
    boolean documented = summary.documents != null && !summary.documents.isEmpty();
    boolean topical = summary.topics != null && !summary.topics.isEmpty();
    flags |= summary.omitted > 0 ? HAS_OMITTED : 0;
    boolean corroborating = summary.corroboration != null && !summary.corroboration.isEmpty();
    flags |= corroborating ? HAS_CORROBORATION : 0;
    flags |= topical ? HAS_TOPICS : 0;
    flags |= documented ? HAS_DOCUMENTS : 0;
    boolean constrained = summary.constraints != null && !summary.constraints.isEmpty();
    flags |= constrained ? HAS_CONSTRAINTS : 0;
    summary.multiValued.writeTo(out.varint(flags), whole == null ? null : whole.multiValued);
    writeOtherFactors(summary, out, flags, whole);
  }

  private static void writeOtherFactors(Summary summary, ByteWriter out, int flags, Summary whole) {
    if (summary.omitted > 0) {
      out.varint(summary.omitted);
    }
    if (summary.sources != null) {
      summary.sources.writeTo(out);
    }
    if ((flags & HAS_CORROBORATION) != 0) {
      summary.corroboration.writeTo(out, summary.size == 1);
    }
    if ((flags & HAS_TOPICS) != 0) {
      summary.topics.writeTo(out, whole == null ? null : whole.topics);
    }
    if ((flags & HAS_DOCUMENTS) != 0) {
      summary.documents.writeTo(out, whole == null ? null : whole.documents);
    }
    if ((flags & HAS_CONSTRAINTS) != 0) {
      summary.constraints.writeTo(out);
    }
    for (int t = 0; t < FIELDS; t++) {
      if (summary.has(t)) {
        summary.singleValued[t].writeTo(
            out, summary.size == 1, whole == null ? null : whole.singleValued[t]);
      }
    }
  }

  static Summary read(ByteReader in, TypeWeights persons, TypeWeights companies, Summary whole) {
    long size = in.varint();
    if (size == 0) {
      return new Summary();
    }
    int flags = in.count();
    TypeWeights type = (flags & 1) == 1 ? persons : companies;
    MultiValuedFactor multiValued =
        MultiValuedFactor.read(in, size, whole == null ? null : whole.multiValued);
    Summary summary = readOtherFactors(in, size, flags, type, multiValued, whole);
    summary.score = SummaryScore.total(summary);
    return summary;
  }

  /** All that follows the multi-valued factor. The score is not added up. */
  private static Summary readOtherFactors(
      ByteReader in,
      long size,
      int flags,
      TypeWeights type,
      MultiValuedFactor multiValued,
      Summary whole) {
    List<Weights> bySource = type.bySource();
    long omitted = (flags & HAS_OMITTED) == 0 ? 0 : in.varint();
    SourcePriorFactor sources =
        bySource.size() == 1 ? null : SourcePriorFactor.read(in, size, bySource);
    Weights weights = sources == null ? bySource.get(0) : sources.mainSource();
    Summary summary = new Summary(type, weights, size, multiValued);
    summary.sources = sources;
    summary.omitted = omitted;
    if ((flags & HAS_CORROBORATION) != 0) {
      summary.corroboration = Corroboration.read(in, size == 1);
    }
    if ((flags & HAS_TOPICS) != 0) {
      summary.topics = TopicFactor.read(in, whole == null ? null : whole.topics);
    }
    if ((flags & HAS_DOCUMENTS) != 0) {
      summary.documents = DocumentFactor.read(in, whole == null ? null : whole.documents);
    }
    summary.constraints = (flags & HAS_CONSTRAINTS) == 0 ? null : ConstraintFactor.of(in.longs());
    for (int t = 0; t < FIELDS; t++) {
      if ((flags & 2 << t) != 0) {
        summary.singleValued[t] =
            SingleValuedFactor.read(
                in, type.costs().get(t), size == 1, whole == null ? null : whole.singleValued[t]);
      }
    }
    return summary;
  }

  static BiConsumer<ByteReader, ByteWriter> subsetCopier(Summary whole, Summary superset) {
    var tokens = new MultiValuedFactor.Translation(whole.multiValued, superset.multiValued);
    return (in, out) -> {
      long mentions = in.varint();
      int flags = in.count();
      tokens.copySubset(in, mentions, out.varint(mentions).varint(flags));
      writeOtherFactors(
          readOtherFactors(in, mentions, flags, whole.type, null, whole), out, flags, superset);
    };
  }
}
