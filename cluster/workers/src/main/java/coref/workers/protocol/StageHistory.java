package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The stages that have been ordered in an attempt. Every view and every order carries them, so that
 * a shard can tell which of its results still count, and a successor how far the attempt has come.
 */
public record StageHistory(List<Step> steps) {
  public static final StageHistory EMPTY = new StageHistory(List.of());

  /**
   * @param fingerprint of the base snapshot, this stage and all before it. Tasks are pure, so equal
   *     fingerprints mean equal results
   * @param digest of its writes and mail, once it has ended
   */
  public record Step(long fingerprint, OptionalLong digest) {}

  public int size() {
    return steps.size();
  }

  public long fingerprint(int stage) {
    return steps.get(stage).fingerprint;
  }

  public OptionalLong digest(int stage) {
    return steps.get(stage).digest;
  }

  public boolean has(int stage, long fingerprint) {
    return stage < size() && fingerprint(stage) == fingerprint;
  }

  /** Without this stage and the later ones. */
  public StageHistory before(int stage) {
    return new StageHistory(List.copyOf(steps.subList(0, stage)));
  }

  public StageHistory followedBy(long fingerprint) {
    List<Step> longer = new ArrayList<>(steps);
    longer.add(new Step(fingerprint, OptionalLong.empty()));
    return new StageHistory(longer);
  }

  public StageHistory withDigest(int stage, long digest) {
    List<Step> changed = new ArrayList<>(steps);
    changed.set(stage, new Step(fingerprint(stage), OptionalLong.of(digest)));
    return new StageHistory(changed);
  }

  public ByteWriter writeTo(ByteWriter out) {
    out.varint(size());
    for (Step step : steps) {
      out.fixed64(step.fingerprint).varint(step.digest.isPresent() ? 1 : 0);
      step.digest.ifPresent(out::fixed64);
    }
    return out;
  }

  public static StageHistory read(ByteReader in) {
    List<Step> steps = new ArrayList<>();
    for (int left = in.items(); left > 0; left--) {
      long fingerprint = in.fixed64();
      boolean ended = in.count() == 1;
      steps.add(
          new Step(fingerprint, ended ? OptionalLong.of(in.fixed64()) : OptionalLong.empty()));
    }
    return new StageHistory(steps);
  }
}
