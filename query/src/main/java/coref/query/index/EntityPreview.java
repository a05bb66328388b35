package coref.query.index;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;
import coref.query.names.TypeBit;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An entity as a list of results shows it.
 *
 * @param name the name that its mentions use most
 * @param attrs a few attributes of its mentions, which tell namesakes apart
 */
public record EntityPreview(
    String id, Mention.Type type, String name, long size, Map<String, String> attrs) {

  public void writeTo(ByteWriter out) {
    out.string(id).varint(TypeBit.of(type)).string(name).varint(size).varint(attrs.size());
    attrs.forEach((key, value) -> out.string(key).string(value));
  }

  public static EntityPreview readFrom(ByteReader in) {
    String id = in.string();
    Mention.Type type = TypeBit.in(in.count());
    EntityPreview entity =
        new EntityPreview(id, type, in.string(), in.varint(), new LinkedHashMap<>());
    for (int left = in.count(); left > 0; left--) {
      entity.attrs.put(in.string(), in.string());
    }
    return entity;
  }
}
