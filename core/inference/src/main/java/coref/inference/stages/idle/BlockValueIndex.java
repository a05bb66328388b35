package coref.inference.stages.idle;

import coref.dataflow.codec.Hashes;
import coref.model.Summary;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * An inverted index of the values in one block. A value that is common in the corpus, such as a
 * city, is rare among the holders of one key, and so finds the right one at a bounded cost.
 */
final class BlockValueIndex {
  /** In a block of up to this many, comparing all pairs costs no more than an index. */
  private static final int SMALL_BLOCK = 12;

  private static final int MAX_RESULTS = 4;
  private static final int MAX_POSTINGS_READ = 256;

  private final long seed;
  private final Int2ObjectMap<IntArrayList> postings = new Int2ObjectOpenHashMap<>(0);

  /** Null for a small block. */
  private final int[][] values;

  private final float[] weights;

  BlockValueIndex(List<Summary> block, long seed) {
    this.seed = seed;
    weights = new float[block.size()];
    values = block.size() <= SMALL_BLOCK ? null : new int[block.size()][];
    for (int member = 0; values != null && member < values.length; member++) {
      values[member] = block.get(member).valueHashes();
      for (int value : values[member]) {
        postings.computeIfAbsent(value, unused -> new IntArrayList(2)).add(member);
      }
    }
  }

  /** The earlier members that share the most with this one, each value weighted by its IDF. */
  IntList mostSimilarBefore(int member) {
    IntList found = new IntArrayList();
    if (values == null) {
      for (int other = 0; other < member; other++) {
        found.add(other);
      }
      return found;
    }
    int budget = MAX_POSTINGS_READ;
    for (IntArrayList holders : rarestFirst(member)) {
      int earlier = Arrays.binarySearch(holders.elements(), 0, holders.size(), member);
      int read = Math.min(earlier, budget);
      int start = read == earlier ? 0 : Math.floorMod(Hashes.of(seed, member), earlier);
      float idf = (float) StrictMath.log((weights.length + 1.0) / holders.size());
      for (int i = start; i < start + read; i++) {
        int other = holders.getInt(i < earlier ? i : i - earlier);
        if (weights[other] == 0) {
          found.add(other);
        }
        weights[other] += idf;
      }
      budget -= read;
    }
    return takeHeaviest(found);
  }

  private List<IntArrayList> rarestFirst(int member) {
    List<IntArrayList> lists = new ArrayList<>();
    for (int value : values[member]) {
      if (postings.get(value).size() > 1) {
        lists.add(postings.get(value));
      }
    }
    lists.sort(Comparator.comparingInt(IntArrayList::size));
    return lists;
  }

  /** Leaves all weights at zero. */
  private IntList takeHeaviest(IntList found) {
    IntList heaviest = new IntArrayList(MAX_RESULTS);
    while (heaviest.size() < Math.min(MAX_RESULTS, found.size())) {
      int best = found.getInt(0);
      for (int i = 1; i < found.size(); i++) {
        best = weights[found.getInt(i)] > weights[best] ? found.getInt(i) : best;
      }
      heaviest.add(best);
      weights[best] = 0;
    }
    found.forEach(other -> weights[other] = 0);
    return heaviest;
  }
}
