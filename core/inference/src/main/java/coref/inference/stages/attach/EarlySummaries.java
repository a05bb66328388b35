package coref.inference.stages.attach;

import coref.dataflow.Precomputations;
import coref.dataflow.codec.ByteReader;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.ModelStore;
import coref.inference.context.RoundContext;
import coref.inference.schema.ShardLookup;
import coref.model.Model;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Summarizes a day's bodies ahead of {@link SummarizeMentionsStage}, under the model that the epoch
 * began with. Many days amend that model, which outdates only the summaries that hold one of the
 * amended values.
 */
public record EarlySummaries(ModelStore models, String modelAddress)
    implements Precomputations.Computation {
  /** Gives a task the summaries that hold under its own model. */
  interface Source {
    /** Null if there is none for this body. */
    SummarizedMention take(long handle, byte[] body);
  }

  @Override
  public Precomputations.RowFunction open() {
    Model model = models.load(modelAddress);
    return (handle, body) ->
        SummarizedMention.of(handle, ShardLookup.mentionOf(body), model, /* withQuery= */ true)
            .toBytes();
  }

  static Source sourceFor(RoundContext context, ModelAmendment amendment) {
    Precomputations cache = Precomputations.current();
    LongPredicate isAmended =
        cache
            .scheduled(EarlySummaries.class)
            .flatMap(early -> early.amendedValues(context, amendment))
            .map(ValueHolders::mayBeOneOf)
            .orElse(null);
    if (isAmended == null) {
      return (handle, body) -> null;
    }
    return (handle, body) -> {
      byte[] entry = cache.take(EarlySummaries.class, handle, body);
      SummarizedMention early =
          entry == null ? null : SummarizedMention.read(handle, new ByteReader(entry));
      return early == null || Arrays.stream(early.values()).anyMatch(isAmended) ? null : early;
    };
  }

  /** Empty if the context's model differs otherwise than by added or recounted common values. */
  private Optional<long[]> amendedValues(RoundContext context, ModelAmendment amendment) {
    if (modelAddress.equals(context.modelAddress())) {
      return Optional.of(new long[0]);
    }
    if (amendment == null || !amendment.from().equals(modelAddress)) {
      return Optional.empty();
    }
    Model early = models.load(modelAddress);
    Model now = context.model();
    long[] values = now.commonValues().differences(early.commonValues());
    // A summary does not list the stem that its name is not cut to while that stem is common.
    boolean anyDropped = Arrays.stream(values).anyMatch(it -> now.commonValues().count(it) == 0);
    return anyDropped ? Optional.empty() : Optional.of(values);
  }
}
