package coref.query.profile;

import coref.dataflow.codec.Hashes;
import coref.model.dates.FilingDate;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader.EntitySample;
import coref.query.index.AttributeTerms;
import coref.query.index.EntityPreview;
import coref.query.index.NamePostingList;
import coref.query.names.NameSpelling;
import coref.query.profile.FoldedValues.FoldedValue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An entity's names and values, with their spellings folded, worked out from its mentions.
 *
 * @param attrs by canonical key, the key that is used most first
 * @param sampled whether any mention, key or value was left out
 */
public record BestRecord(
    EntityPreview entity,
    List<FoldedValue> names,
    Map<String, List<FoldedValue>> attrs,
    boolean sampled) {
  /** How many of an entity's mentions a record or a {@link Timeline} is made from. */
  public static final int MAX_MENTIONS = 1000;

  private static final int MAX_KEYS = 100;
  private static final int MAX_VALUES_PER_KEY = 1000;
  private static final int MAX_VALUES_PER_MENTION = 256;

  public static BestRecord of(EntitySample sample) {
    Builder builder = new Builder();
    sample.mentions().forEach(builder::add);
    Map<String, List<FoldedValue>> attrs = new LinkedHashMap<>();
    builder.attrs.entrySet().stream()
        .sorted(Comparator.comparingInt(attr -> -attr.getValue().uses()))
        .limit(MAX_KEYS)
        .forEach(attr -> attrs.put(attr.getKey(), attr.getValue().best(MAX_VALUES_PER_KEY)));
    boolean shortened =
        builder.skippedValues
            || builder.attrs.size() > MAX_KEYS
            || builder.attrs.values().stream().anyMatch(it -> it.distinct() > MAX_VALUES_PER_KEY);
    return new BestRecord(
        sample.entity(), builder.names.best(MAX_MENTIONS), attrs, sample.isPartial() || shortened);
  }

  private static final class Builder {
    private final FoldedValues names = new FoldedValues();
    private final Map<String, FoldedValues> attrs = new TreeMap<>();
    private final Map<String, String> keysByIdentity = new HashMap<>();
    private final Map<NameSpelling, Long> nameHashes = new HashMap<>();
    private final PhoneGroups phones = new PhoneGroups();
    private int number;
    private boolean skippedValues;

    void add(Mention mention) {
      number++;
      String date = FilingDate.of(mention);
      NameSpelling name = NameSpelling.of(mention);
      names.add(
          nameHashes.computeIfAbsent(name, it -> NamePostingList.keysOf(it)[0]),
          name.text(),
          number,
          date);
      int room = MAX_VALUES_PER_MENTION;
      for (Map.Entry<String, String> attr : MentionAttributes.of(mention).entrySet()) {
        String sent = attr.getKey();
        String key =
            keysByIdentity.computeIfAbsent(
                AttributeKeys.identity(sent), it -> AttributeKeys.canonical(sent));
        for (String part : AttributeTerms.partsOf(sent, attr.getValue())) {
          if (room-- == 0) {
            skippedValues = true;
            return;
          }
          AttributeValue value = new AttributeValue(AttributeKeys.identity(sent), part);
          String form = key.equals("phone") ? phones.formOf(value) : value.exactForm();
          attrs
              .computeIfAbsent(key, it -> new FoldedValues())
              .add(Hashes.of(form), NameSpelling.shorten(part), number, date);
        }
      }
    }
  }
}
