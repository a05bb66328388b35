package coref.inference.schema;

import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.TreeMap;

/**
 * What an erasure keeps of a party of a one-line filing, to know the party in a correction: the
 * length of its name (7 bits), a hash of the name (16), and a hash of its attributes and context
 * (8). That tells it from the few others of its filing, but many names fit. It is stored, so it
 * must never change. See journal/parties-of-a-filing.md.
 */
public record PartyFingerprint(int bits) {
  private static final int MAX_LENGTH = 127;

  public static PartyFingerprint of(String filing, Mention party) {
    long facts = Hashes.of(new TreeMap<>(party.attrs()) + "\n" + party.context());
    int name = nameBits(filing, PartyId.plainName(party.name()));
    return new PartyFingerprint((name << 8) | (int) (facts & 0xFF));
  }

  private static int nameBits(String filing, String plainName) {
    int hash = (int) (Hashes.of(Hashes.of(filing), Hashes.of(plainName)) & 0xFFFF);
    return (Math.min(plainName.length(), MAX_LENGTH) << 16) | hash;
  }

  /** The part that namesakes share. */
  public int nameBits() {
    return bits >>> 8;
  }
}
