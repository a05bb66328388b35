package coref.query.postings;

import java.util.List;

/** Some of a list, in its order, and the place up to which it has been read. */
public record PostingRange(List<Posting> postings, ListPlace reached) {
  /** The first so many of these. They must be all that the list has left, or else over so many. */
  public static PostingRange firstOf(List<Posting> found, int most) {
    found.sort(Posting.MOST_MENTIONS_FIRST);
    return found.size() <= most
        ? new PostingRange(found, ListPlace.END)
        : new PostingRange(found.subList(0, most), found.get(most - 1).place());
  }
}
