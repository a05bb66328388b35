package coref.coordination.health;

/** What is wrong with a node that still answers. */
public enum Impairment {
  HUNG_DISK("the disk hangs", "the volume"),
  DELAY("packets are delayed", "the network"),
  LOSS("packets are being lost", "the network");

  public final String description;
  final String part;

  Impairment(String description, String part) {
    this.part = part;
    this.description = description;
  }
}
