package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.features.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that was learned about one type of mention.
 *
 * @param strangers the log of the number of entities, as a score
 * @param prior the odds against two mentions being one entity, as a score
 * @param noise by {@link Trait}
 * @param rarities minus the log of the share of entities that have a value
 */
public record Weights(
    boolean person,
    long strangers,
    long prior,
    List<Noise> noise,
    Rarities rarities,
    Map<String, FieldWeights> fields) {

  /** In nats: the rarity of a value that one entity alone has. */
  public double unique() {
    return (double) strangers / Model.NAT;
  }

  public double rarity(Field field, long token) {
    return rarities.get(token, field(field.key()).unlisted());
  }

  /** A key that the fit never saw is evidence, but never enough by itself. */
  FieldWeights field(String key) {
    FieldWeights field = fields.get(key);
    return field != null ? field : new FieldWeights(0, unique() / 2, 1, 0, new double[0]);
  }

  public void writeTo(ByteWriter out) {
    out.varint(strangers).signed(prior);
    noise.forEach(costs -> costs.writeTo(out));
    rarities.writeTo(out);
    out.varint(fields.size());
    new TreeMap<>(fields).forEach((key, field) -> field.writeTo(out.string(key)));
  }

  public static Weights read(ByteReader in, boolean person) {
    long strangers = in.varint();
    long prior = in.signed();
    List<Noise> noise = new ArrayList<>();
    Trait.ALL.forEach(trait -> noise.add(Noise.read(trait, person, in)));
    Rarities rarities = Rarities.read(in);
    Map<String, FieldWeights> fields = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      fields.put(in.string(), FieldWeights.read(in));
    }
    return new Weights(person, strangers, prior, noise, rarities, fields);
  }
}
