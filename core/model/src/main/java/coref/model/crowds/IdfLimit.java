package coref.model.crowds;

import coref.model.features.TokenizedField;

/** What is known of how common one mention's values are, beyond what the fit's sample showed. */
public interface IdfLimit {
  IdfLimit NONE = (field, index) -> Double.MAX_VALUE;

  /** In nats: the highest IDF that the field's token at this index can have. */
  double of(TokenizedField field, int index);

  /** Whether the field tells of a place that many parties give. All such fields count as one. */
  default boolean isSharedPlace(TokenizedField field) {
    return false;
  }
}
