package coref.model.corrections;

import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.features.Features;
import coref.model.features.MentionAttributes;
import coref.model.features.ParsedName;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.text.MissingValues;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One of two bodies of an id, read for {@link PartyComparison}. */
final class ComparedRow {
  /** Admission has no quarantine, so the work on any mention has to be small. */
  private static final int MAX_CHARS = 500;

  private static final int MAX_ATTRIBUTES = 200;

  final Mention mention;
  final Features features;
  final AddressColumn address;

  /** By the identities of their keys. The mention has them all under one key. */
  final Map<String, String> identifiers = new TreeMap<>();

  ComparedRow(Mention whole, Mention.Type type) {
    List<Map.Entry<String, String>> given =
        MentionAttributes.of(whole).entrySet().stream()
            .filter(attr -> !MissingValues.isMissing(attr.getValue()))
            .limit(MAX_ATTRIBUTES)
            .toList();
    address = AddressColumn.mainOf(given.stream().map(Map.Entry::getKey));
    Map<String, String> attrs = new TreeMap<>();
    for (Map.Entry<String, String> attr : given) {
      String key = keyOf(attr.getKey(), type);
      attrs.merge(key, cut(attr.getValue()), (a, b) -> cut(a + ";" + b));
      if (key.equals("identifier")) {
        identifiers.put(AttributeKeys.identity(attr.getKey()), cut(attr.getValue()));
      }
    }
    mention = new Mention(whole.id(), null, type, cut(whole.name()), attrs, null);
    features = Features.withoutFields(mention, ReadingRules.USUAL);
  }

  private String keyOf(String given, Mention.Type type) {
    return AttributeKeys.namesIdentifier(given, type == Mention.Type.PERSON)
        ? "identifier"
        : AttributeKeys.identity(given).equals(address.key())
            ? "address"
            : AttributeKeys.canonical(given);
  }

  private static String cut(String text) {
    return text.substring(0, Math.min(text.length(), MAX_CHARS));
  }

  boolean isPerson() {
    return mention.type() == Mention.Type.PERSON;
  }

  Stream<ParsedName> names() {
    return Stream.concat(Stream.of(features.name()), features.otherNames().stream());
  }

  String text(String key) {
    return mention.attrs().get(key);
  }

  boolean holdsDate(String key) {
    return new AttributeValue(AttributeKeys.identity(key), text(key)).isDate();
  }

  Stream<String> sharedKeys(ComparedRow other) {
    return mention.attrs().keySet().stream().filter(other.mention.attrs()::containsKey);
  }

  boolean agrees(String key, ComparedRow other) {
    List<AttributeValue> theirs = other.values(key);
    return values(key).stream().anyMatch(mine -> theirs.stream().anyMatch(mine::isSameAs));
  }

  /** Whether a search for its value would find that of the other. */
  boolean finds(String key, ComparedRow other) {
    return !Collections.disjoint(
        values(key).get(0).soughtForms(Set.of()), other.values(key).get(0).indexedForms());
  }

  List<AttributeValue> values(String key) {
    String identity = AttributeKeys.identity(ContactKeys.kindOf(key));
    String text = text(key);
    List<String> items =
        identity.equals("email") || identity.equals("phone")
            ? AttributeValue.items(identity, text)
            : List.of(text);
    return items.stream().map(item -> new AttributeValue(identity, item)).toList();
  }
}
