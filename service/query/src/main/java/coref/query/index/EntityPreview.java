package coref.query.index;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.query.names.NameSpelling;
import coref.query.names.TypeBit;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An entity as a list of results shows it.
 *
 * @param name the name that its mentions use most
 * @param attrs a few attributes of its mentions, which tell namesakes apart
 * @param sources how many of its mentions each source has. It has up to {@link
 *     coref.query.sources.EntitySources#MAX_NAMES} of them
 * @param incomplete whether it has stopped showing an attribute that other mentions may still have
 */
public record EntityPreview(
    String id,
    Mention.Type type,
    String name,
    long size,
    Map<String, String> attrs,
    Map<String, Long> sources,
    boolean incomplete) {

  /** With the name and the attributes that it lacks taken from these mentions of its own. */
  public EntityPreview completedBy(List<Mention> mentions) {
    NameSpelling shown = name.isEmpty() ? commonestIn(mentions) : new NameSpelling(type, name);
    List<PreviewAttribute> best = PreviewAttribute.of(attrs);
    for (Mention mention : mentions) {
      PreviewAttribute.of(MentionAttributes.of(mention))
          .forEach(offered -> offered.insertInto(best));
    }
    return new EntityPreview(
        id, shown.type(), shown.text(), size, PreviewAttribute.toMap(best), sources, false);
  }

  private static NameSpelling commonestIn(List<Mention> mentions) {
    List<NameSpelling> names = mentions.stream().map(NameSpelling::of).toList();
    return Collections.max(names, Comparator.comparingInt(it -> Collections.frequency(names, it)));
  }

  public void writeTo(ByteWriter out) {
    out.string(id).varint(TypeBit.of(type)).string(name).varint(size);
    out.varint(incomplete ? 1 : 0).varint(attrs.size());
    attrs.forEach((key, value) -> out.string(key).string(value));
    out.varint(sources.size());
    sources.forEach((source, mentions) -> out.string(source).varint(mentions));
  }

  public static EntityPreview readFrom(ByteReader in) {
    String id = in.string();
    Mention.Type type = TypeBit.in(in.count());
    EntityPreview entity =
        new EntityPreview(
            id,
            type,
            in.string(),
            in.varint(),
            new LinkedHashMap<>(),
            new TreeMap<>(),
            in.count() == 1);
    for (int left = in.count(); left > 0; left--) {
      entity.attrs.put(in.string(), in.string());
    }
    for (int left = in.count(); left > 0; left--) {
      entity.sources.put(in.string(), in.varint());
    }
    return entity;
  }
}
