package coref.inference.hierarchy;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.ChunkReader;
import java.util.List;

/**
 * A published id that was retired earlier in this epoch. If its mentions part again before a
 * snapshot has shown the merge, they get it back. It goes wherever one of its parts goes, so only
 * one owner at a time can hand it out.
 *
 * @param marker that part's handle, or its first page
 * @param size how many mentions a snapshot has shown under the id
 */
public record Absorbed(long id, long marker, long size) {
  public static Absorbed of(StoredEntity retired) {
    List<Part> parts = retired.parts();
    Part shown = parts.stream().filter(part -> part.fresh() == 0).findAny().orElse(parts.get(0));
    long marker = shown.isSealed() ? shown.pages().get(0).id() : shown.handle();
    return new Absorbed(retired.id(), marker, shownOf(parts));
  }

  public boolean goesWith(List<Part> parts) {
    for (Part part : parts) {
      if (part.handle() == marker || part.pages().stream().anyMatch(page -> page.id() == marker)) {
        return true;
      }
    }
    return false;
  }

  /** Whether parts that it goes with are enough to be the entity that it named. */
  public boolean isOwedTo(List<Part> parts) {
    return 2 * shownOf(parts) > size;
  }

  private static long shownOf(List<Part> parts) {
    return parts.stream().mapToLong(part -> part.size() - part.fresh()).sum();
  }

  void writeTo(ByteWriter out) {
    out.key(id).key(marker).varint(size);
  }

  static Absorbed readFrom(ChunkReader in) {
    return new Absorbed(in.key(), in.key(), in.varint());
  }

  static Absorbed readFrom(ByteReader in) {
    return new Absorbed(in.key(), in.key(), in.varint());
  }
}
