package coref.store.answers;

import coref.inference.stage.Mail;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads a channel whose messages are a key and some bytes, so that each row is visited once. */
final class Inbox {
  /** Takes all the messages for one key, in the order in which they were received. */
  interface Reader {
    void read(long key, List<byte[]> messages);
  }

  private Inbox() {}

  /** Goes through the keys in order, which is also the order of the rows on disk. */
  static void byKey(Mail mail, int channel, Reader reader) {
    LongArrayList keys = new LongArrayList();
    List<byte[]> messages = new ArrayList<>();
    mail.receive(
        channel,
        in -> {
          keys.add(in.fixed64());
          messages.add(in.bytes());
        });
    int[] order = new int[keys.size()];
    Arrays.setAll(order, i -> i);
    LongArrays.radixSortIndirect(order, keys.toLongArray(), true);
    for (int i = 0; i < order.length; ) {
      long key = keys.getLong(order[i]);
      List<byte[]> group = new ArrayList<>();
      while (i < order.length && keys.getLong(order[i]) == key) {
        group.add(messages.set(order[i++], null));
      }
      reader.read(key, group);
    }
  }
}
