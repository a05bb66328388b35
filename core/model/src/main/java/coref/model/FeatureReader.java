package coref.model;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.dates.FeedDateOrders;
import coref.model.features.Features;
import coref.model.features.MentionReading;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.reading.ReadingRulesEstimator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads each mention by the {@link ReadingRules} of its source. It is the small part of a model
 * that a stage needs to see the same dates and identifiers as the score does. Immutable.
 */
public final class FeatureReader {
  /** For a corpus that has no model yet. */
  public static final FeatureReader USUAL =
      new FeatureReader(
          SourceClassifier.ONE, List.of(List.of(ReadingRules.USUAL), List.of(ReadingRules.USUAL)));

  private final SourceClassifier sources;

  /** By type, then by source. */
  private final List<List<ReadingRules>> rules;

  private final Set<String> dateLayouts;

  private FeatureReader(SourceClassifier sources, List<List<ReadingRules>> rules) {
    this.sources = sources;
    this.rules = rules;
    List<ReadingRules> all = rules.stream().flatMap(List::stream).toList();
    this.dateLayouts =
        Stream.concat(
                all.stream().flatMap(own -> own.dates().learned()),
                FeedDateOrders.layoutsOf(all.stream().map(ReadingRules::feedOrders).toList()))
            .collect(Collectors.toUnmodifiableSet());
  }

  static FeatureReader fit(TrainingSampleBySource sample) {
    return new FeatureReader(
        sample.sources(),
        Stream.of(Mention.Type.values())
            .map(
                type ->
                    ReadingRulesEstimator.estimate(
                        type == Mention.Type.PERSON,
                        sample.samples().stream().map(own -> own.asWritten(type)).toList()))
            .toList());
  }

  public Features features(Mention mention) {
    MentionReading reading = new MentionReading(mention);
    return Features.of(reading, rules(mention.type(), sources.of(reading)));
  }

  /** The same with no fields, which are most of the work. */
  public Features withoutFields(Mention mention) {
    MentionReading reading = new MentionReading(mention);
    return Features.withoutFields(reading, rules(mention.type(), sources.of(reading)));
  }

  /** Those of each source. */
  public List<ReadingRules> rules(Mention.Type type) {
    return rules.get(type.ordinal());
  }

  ReadingRules rules(Mention.Type type, int source) {
    return rules.get(type.ordinal()).get(source);
  }

  Set<String> dateLayouts() {
    return dateLayouts;
  }

  SourceClassifier sources() {
    return sources;
  }

  public void writeTo(ByteWriter out) {
    sources.writeTo(out);
    rules.forEach(ofType -> ofType.forEach(own -> own.writeTo(out)));
  }

  public static FeatureReader read(ByteReader in) {
    SourceClassifier sources = SourceClassifier.read(in);
    return new FeatureReader(
        sources,
        Stream.of(Mention.Type.values())
            .map(
                type ->
                    Stream.generate(() -> ReadingRules.read(in)).limit(sources.count()).toList())
            .toList());
  }
}
