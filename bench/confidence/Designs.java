import coref.inference.batch.*;
import coref.inference.context.InferenceSettings;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.*;
import coref.inference.subentities.MoveUnit;
import coref.model.*;
import coref.model.mentions.Mention;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/**
 * Compares the ways to find an entity's weak cuts, for journal/confidence.md.
 *
 * <pre>java -cp 'cli/target/jars/*' bench/confidence/Designs.java SET...</pre>
 */
public final class Designs {
  record Cut(BitSet side, long margin) {}
  record Unit(Summary summary, long[] keys, List<Mention> mentions) {}
  record Outcome(double p, boolean right) {}
  static Model model;

  public static void main(String[] sets) throws Exception {
    for (String set : sets) {
      Map<String, String> truth = new HashMap<>();
      Files.readAllLines(Path.of(set, "truth.tsv")).forEach(l -> truth.put(l.split("\t")[0], l.split("\t")[1]));
      try (InMemoryResolver job = new InMemoryResolver(64, 3, InferenceSettings.STANDARD, null)) {
        job.resolve(new FileMentionInput(List.of(LocalFile.of(Path.of(set, "mentions.ndjson")))));
        model = job.model();
        List<List<Unit>> stored = new ArrayList<>();
        List<List<Unit>> single = new ArrayList<>();
        job.forEachEntity((handles, id) -> {
          if (handles.length < 2) { return; }
          ShardLookup home = job.shardFor(id);
          List<Unit> units = new ArrayList<>();
          for (MoveUnit unit : new StoredEntity(id, home.rows().get(home.tables().entities(), id), model, 0).units()) {
            LongStream own = unit.isCollapsed() ? unit.pages().stream().flatMapToLong(p -> LongStream.of(job.shardFor(p.id()).page(p.id()))) : LongStream.of(unit.handle());
            units.add(new Unit(unit.summary(), unit.keys(), own.mapToObj(h -> job.shardFor(h).mention(h)).toList()));
          }
          stored.add(units);
          single.add(handles.length > 300 ? units : units.stream().flatMap(u -> u.mentions.stream()).map(m -> new Unit(model.summarize(m), model.summarize(m).keys(), List.of(m))).toList());
        });
        for (String design : List.of("none", "keys", "tree", "tree+improve", "keys+tree")) {
          measure(set, design + " units", stored, truth);
          if (!design.equals("none")) { measure(set, design + " mentions", single, truth); }
        }
      }
    }
  }

  static void measure(String set, String design, List<List<Unit>> entities, Map<String, String> truth) {
    List<Outcome> all = new ArrayList<>();
    List<Outcome> large = new ArrayList<>();
    long nanos = 0;
    var clock = java.lang.management.ManagementFactory.getThreadMXBean();
    for (List<Unit> units : entities) {
      nanos -= clock.getCurrentThreadCpuTime();
      Summary whole = model.empty();
      units.forEach(u -> whole.add(u.summary));
      List<Cut> cuts = new ArrayList<>();
      if (!design.startsWith("none")) {
        for (int u = 0; u < units.size(); u++) {
          if (units.get(u).summary.size() > 1) { BitSet s = new BitSet(); s.set(u); cuts.add(cut(units, whole, s)); }
        }
      }
      if (design.contains("keys")) { byKeys(units, whole, cuts); }
      if (design.contains("tree")) { byTree(units, whole, cuts); }
      if (design.contains("keys") || design.contains("improve")) {
        cuts.sort(Comparator.comparingLong(Cut::margin));
        for (int c = Math.min(2, cuts.size()) - 1; c >= 0; c--) { cuts.add(improve(units, whole, (BitSet) cuts.get(c).side.clone())); }
      }
      nanos += clock.getCurrentThreadCpuTime();
      Map<String, Integer> counts = new HashMap<>();
      units.forEach(u -> u.mentions.forEach(m -> counts.merge(truth.get(m.id()), 1, Integer::sum)));
      int most = Collections.max(counts.values());
      for (int u = 0; u < units.size(); u++) {
        long group = Long.MAX_VALUE;
        for (Cut cut : cuts) { if (cut.side.get(u) && size(units, cut.side) > 1) { group = Math.min(group, cut.margin); } }
        for (Mention m : units.get(u).mentions) {
          long alone = whole.gainOfSubset(model.summarize(m));
          Outcome o = new Outcome(1 / (1 + Math.exp(-Math.max(0, alone) / 2048.0) + Math.exp(-Math.max(0, group) / 2048.0)), most > 1 && counts.get(truth.get(m.id())) == most);
          all.add(o);
          if (whole.size() > 20) { large.add(o); }
        }
      }
    }
    System.out.printf("%-18s %-22s us %5.1f | all %s | collapsed %s%n", Path.of(set).getFileName(), design, nanos / 1e3 / all.size(), report(all), report(large));
  }

  static String report(List<Outcome> all) {
    all.sort(Comparator.comparingDouble(Outcome::p));
    double[] gaps = new double[10];
    all.forEach(o -> gaps[Math.min(9, (int) (10 * o.p))] += Math.min(.99, o.p) - (o.right ? 1 : 0));
    double wrong = all.stream().filter(o -> !o.right).count();
    return "wrong %5.0f ece %.3f least5 %.3f".formatted(wrong, DoubleStream.of(gaps).map(Math::abs).sum() / all.size(), all.stream().limit(all.size() / 20).filter(o -> !o.right).count() / wrong);
  }

  static long size(List<Unit> units, BitSet side) { return side.stream().mapToLong(u -> units.get(u).summary.size()).sum(); }

  static Summary sum(List<Unit> units, BitSet side) {
    Summary sum = model.empty();
    side.stream().forEach(u -> sum.add(units.get(u).summary));
    return sum;
  }

  static BitSet smaller(List<Unit> units, Summary whole, BitSet side) {
    BitSet copy = (BitSet) side.clone();
    if (2 * size(units, side) > whole.size()) { copy.flip(0, units.size()); }
    return copy;
  }

  static Cut cut(List<Unit> units, Summary whole, BitSet side) {
    BitSet s = smaller(units, whole, side);
    return new Cut(s, whole.gainOfSubset(sum(units, s)));
  }

  static void byKeys(List<Unit> units, Summary whole, List<Cut> cuts) {
    Map<Long, BitSet> byKey = new TreeMap<>();
    for (int u = 0; u < units.size(); u++) { for (long key : units.get(u).keys) { byKey.computeIfAbsent(key, k -> new BitSet()).set(u); } }
    byKey.values().stream().map(s -> smaller(units, whole, s)).filter(s -> s.cardinality() > 1).distinct()
        .sorted(Comparator.comparingLong(s -> -size(units, s))).limit(16).forEach(s -> cuts.add(cut(units, whole, s)));
  }

  static void byTree(List<Unit> units, Summary whole, List<Cut> cuts) {
    int n = units.size();
    Summary[] s = new Summary[n];
    BitSet[] sides = new BitSet[n];
    long[][] g = new long[n][n];
    for (int i = 0; i < n; i++) {
      sides[i] = new BitSet(); sides[i].set(i); s[i] = sum(units, sides[i]);
      for (int j = 0; j < i; j++) { g[i][j] = g[j][i] = s[i].gain(s[j]); }
    }
    for (int left = n; left > 2; left--) {
      int x = -1; int y = -1;
      for (int i = 0; i < n; i++) { for (int j = 0; j < i; j++) { if (s[i] != null && s[j] != null && (x < 0 || g[i][j] > g[x][y])) { x = i; y = j; } } }
      s[x].add(s[y]); s[y] = null; sides[x].or(sides[y]);
      for (int j = 0; j < n; j++) { if (j != x && s[j] != null) { g[x][j] = g[j][x] = s[x].gain(s[j]); } }
      if (size(units, smaller(units, whole, sides[x])) > 1) { cuts.add(cut(units, whole, sides[x])); }
    }
  }

  static Cut improve(List<Unit> units, Summary whole, BitSet side) {
    Summary part = sum(units, side);
    whole.remove(part);
    for (int u = 0; u < units.size(); u++) {
      Summary unit = units.get(u).summary;
      Summary from = side.get(u) ? part : whole;
      Summary to = side.get(u) ? whole : part;
      if (from.size() > unit.size() + 1 && to.gain(unit) > from.gainOfSubset(unit)) { from.remove(unit); to.add(unit); side.flip(u); }
    }
    whole.add(part);
    return cut(units, whole, side);
  }
}
