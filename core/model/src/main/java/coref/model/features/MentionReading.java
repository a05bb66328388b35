package coref.model.features;

import coref.model.mentions.Mention;
import coref.model.text.ExportArtifacts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A mention's text, taken apart once for all that read it: the model's {@link Features}, the choice
 * of its source, the check for common values, and the query index. What only some of them need is
 * worked out at the first use. Not thread-safe.
 */
public final class MentionReading {
  /** One of the {@link MentionAttributes}. */
  public static final class Attribute {
    private final AttributeKey key;
    private final String sent;
    private String text;
    private List<String> items;
    private List<AttributeValue> values;

    private Attribute(AttributeKey key, String sent) {
      this.key = key;
      this.sent = sent;
    }

    public AttributeKey key() {
      return key;
    }

    /** The value as it was sent. */
    public String sent() {
      return sent;
    }

    /** The value without {@link ExportArtifacts}. */
    String text() {
      if (text == null) {
        text = ExportArtifacts.repair(sent);
      }
      return text;
    }

    /** Whether its {@link #values} are just one, which was read from this very text. */
    public boolean isOnlyValue(String item) {
      return values().size() == 1 && items.get(0).equals(item);
    }

    /** Its {@linkplain AttributeValue#items items}. */
    public List<AttributeValue> values() {
      if (values == null) {
        items = AttributeValue.itemsOfRepaired(key, text());
        values = new ArrayList<>(items.size());
        for (int i = 0; i < items.size(); i++) {
          values.add(new AttributeValue(key, items.get(i)));
        }
      }
      return values;
    }
  }

  private final Mention mention;
  private final Map<String, String> byKey;
  private final List<Attribute> attributes;
  private List<Attribute> withinLimit;
  private String name;

  public MentionReading(Mention mention) {
    this.mention = mention;
    List<Attribute> given = listOf(mention.attrs());
    byKey = needsRules(given) ? MentionAttributes.of(mention) : mention.attrs();
    attributes = isSame(byKey, mention.attrs()) ? given : listOf(byKey);
  }

  /** False if {@link MentionAttributes} would take them as they are, as it does with nearly all. */
  private boolean needsRules(List<Attribute> given) {
    for (int i = 0; i < given.size(); i++) {
      Attribute attribute = given.get(i);
      if (MentionAttributes.isMarkedPrivate(attribute.key.sent())
          || AttributeParts.isInParts(attribute.key, attribute.sent)) {
        return true;
      }
    }
    return !mention.extra().isEmpty();
  }

  /** In the map's order. */
  public static List<Attribute> listOf(Map<String, String> attrs) {
    List<Attribute> list = new ArrayList<>(attrs.size());
    attrs.forEach((key, value) -> list.add(new Attribute(AttributeKey.of(key), value)));
    return list;
  }

  @SuppressWarnings("ReferenceEquality") // The rules return a map itself unless they change it.
  private static boolean isSame(Map<String, String> one, Map<String, String> other) {
    return one == other;
  }

  public Mention mention() {
    return mention;
  }

  /** The whole name, without {@link ExportArtifacts}. */
  String name() {
    if (name == null) {
      name = ExportArtifacts.repair(mention.name());
    }
    return name;
  }

  /** See {@link MentionAttributes#of}. */
  public List<Attribute> attributes() {
    return attributes;
  }

  /** Whether its {@link #attributes} are just the mention's {@code attrs}, and it has some. */
  public boolean hasAttributesAsSent() {
    return isSame(byKey, mention.attrs()) && !attributes.isEmpty();
  }

  /** See {@link MentionAttributes#withParts}. */
  public List<Attribute> attributesWithParts() {
    return isSame(byKey, mention.attrs())
        ? attributes
        : listOf(MentionAttributes.withParts(mention));
  }

  /** As much as the model reads: see {@link AttributeLimit}. */
  public List<Attribute> attributesWithinLimit() {
    if (withinLimit == null) {
      long characters = 0;
      for (int i = 0; i < attributes.size(); i++) {
        characters += 1 + attributes.get(i).key.sent().length() + attributes.get(i).sent.length();
      }
      withinLimit =
          AttributeLimit.surelyFits(characters) ? attributes : listOf(AttributeLimit.apply(byKey));
    }
    return withinLimit;
  }
}
