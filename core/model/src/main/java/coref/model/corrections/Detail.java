package coref.model.corrections;

import coref.model.mentions.Mention;

/** How much a body gives {@link PartyComparison} to tell its party from another. */
public enum Detail {
  /** It has no name, or one such as "Unknown". */
  NONE,
  NAME,
  /** It has a name, and some attribute. */
  ATTRIBUTES;

  public static Detail of(Mention body) {
    ComparedRow row = new ComparedRow(body, body.type());
    if (row.features.name().isMissing()) {
      return NONE;
    }
    return row.mention.attrs().isEmpty() ? NAME : ATTRIBUTES;
  }

  public boolean exceeds(Detail other) {
    return compareTo(other) > 0;
  }
}
