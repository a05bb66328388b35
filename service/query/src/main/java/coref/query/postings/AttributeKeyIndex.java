package coref.query.postings;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IndexTables;
import coref.model.features.AttributeKey;
import coref.model.features.MentionAttributes;
import coref.model.features.MentionReading;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;

/**
 * The keys of the attributes that a shard's mentions have or had, so that a search by any other key
 * can say why it finds nobody. Each shard keeps its own row, so that an epoch sends no mail for it.
 * A split leaves the row in the lower half. See journal/the-last-known-wrong-answers.md.
 */
public final class AttributeKeyIndex {
  /** A shard with so many keys is taken to have any. */
  private static final int MAX_KEYS = 4096;

  private final IntSet noted = new IntOpenHashSet();

  /** What the index has of a key. It is too short to give away a key of an erased mention. */
  public static int hashOf(String key) {
    return hashOf(AttributeKey.of(key));
  }

  private static int hashOf(AttributeKey key) {
    return (int) (key.hash() & 0xFFFFFF);
  }

  /** Those of a mention's keys. */
  public static int[] hashesOf(MentionReading reading) {
    IntList hashes = new IntArrayList();
    if (reading.hasAttributesAsSent()) {
      reading.attributes().forEach(attribute -> hashes.add(hashOf(attribute.key())));
    } else {
      MentionAttributes.keysOf(reading.mention()).forEach(key -> hashes.add(hashOf(key)));
    }
    return hashes.toIntArray();
  }

  /** Takes the {@linkplain #hashesOf hashes} of a mention that enters the query index. */
  public void note(int[] hashes) {
    if (noted.size() < MAX_KEYS) {
      for (int hash : hashes) {
        noted.add(hash);
      }
    }
  }

  /** Writes the row only if it lacks one of the noted keys. */
  public void save(Shard shard) {
    if (noted.isEmpty()) {
      return;
    }
    long place = shard.sharding().firstKey(shard.index());
    IntSortedSet hashes = read(shard, place);
    int known = hashes.size();
    if (known < MAX_KEYS) {
      hashes.addAll(noted);
    }
    if (hashes.size() > known) {
      ByteWriter row = new ByteWriter();
      hashes.forEach(row::varint);
      shard.put(IndexTables.ATTRIBUTE_KEYS, place, row.toBytes());
    }
  }

  /** Whether the shard with this first key may have a mention with a key of this hash. */
  public static boolean mayHave(RowReader rows, long firstKey, int hash) {
    IntSortedSet hashes = read(rows, firstKey);
    return hashes.size() >= MAX_KEYS || hashes.contains(hash);
  }

  private static IntSortedSet read(RowReader rows, long place) {
    IntSortedSet hashes = new IntRBTreeSet();
    byte[] row = rows.get(IndexTables.ATTRIBUTE_KEYS, place);
    for (ByteReader in = new ByteReader(row == null ? new byte[0] : row); in.hasMore(); ) {
      hashes.add(in.count());
    }
    return hashes;
  }
}
