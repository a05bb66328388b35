package coref.query.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * One spelling for each of an entity's names, so that a search can show the name that matched
 * without reading a mention. Each text has a count of its own, which is never above the truth, and
 * goes when that reaches zero. So no text outlives the erasure of the last mention that has it.
 */
public final class NameSpellings {
  /** A name that finds no room is looked for in the entity's first mentions. */
  private static final int MAX_BYTES = 512;

  /** About what an entry takes beside its text. */
  private static final int ENTRY_BYTES = 4;

  private static final class Entry {
    /** Some bits of the key of the name's list. Two names that share them share an entry. */
    final int tag;

    final String text;
    long holders;

    Entry(int tag, String text, long holders) {
      this.tag = tag;
      this.text = text;
      this.holders = holders;
    }
  }

  private final List<Entry> entries = new ArrayList<>(2);

  public List<String> texts() {
    return entries.stream().map(entry -> entry.text).toList();
  }

  /** Gives each text, and how many mentions are known to have it. */
  public void forEach(ObjLongConsumer<String> action) {
    entries.forEach(entry -> action.accept(entry.text, entry.holders));
  }

  /** In one update, those that leave have to come first: they may never have been counted. */
  public void remove(String text, int mentions) {
    for (Entry entry : entries) {
      entry.holders -= entry.text.equals(text) ? mentions : 0;
    }
    entries.removeIf(entry -> entry.holders <= 0);
  }

  /** Two bytes that stand for the name whose list has this key. */
  public static int tagOf(long list) {
    return (int) (list >>> 1) & 0xFFFF;
  }

  /** Counts mentions that join. */
  public void add(int tag, String text, int mentions) {
    for (Entry entry : entries) {
      if (entry.text.equals(text)) {
        entry.holders += mentions;
        return;
      }
      if (entry.tag == tag) {
        return;
      }
    }
    int bytes = bytesOf(text);
    for (Entry entry : entries) {
      bytes += bytesOf(entry.text);
    }
    if (bytes <= MAX_BYTES) {
      entries.add(new Entry(tag, text, mentions));
    }
  }

  private static int bytesOf(String text) {
    return ENTRY_BYTES + text.getBytes(UTF_8).length;
  }

  public void readFrom(ByteReader in, String shown) {
    for (int left = in.count(); left > 0; left--) {
      int tag = in.fixed16();
      String text = in.string();
      entries.add(new Entry(tag, text.isEmpty() ? shown : text, in.varint()));
    }
  }

  /** The profile has the shown spelling already, so an empty text stands for that one. */
  public void writeTo(ByteWriter out, String shown) {
    out.varint(entries.size());
    for (Entry entry : entries) {
      out.fixed(entry.tag, Short.BYTES).string(entry.text.equals(shown) ? "" : entry.text);
      out.varint(entry.holders);
    }
  }
}
