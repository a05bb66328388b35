package coref.model.comparison;

/**
 * What the letters said of the pairs of words that one thread compared last, in a direct-mapped
 * cache. Names seldom recur, but their words do. No score depends on what the cache holds.
 */
final class WordPairCache {
private static final ThreadLocal<WordPairCache> OF_THREAD = ThreadLocal.withInitial(WordPairCache::new);
private static final ComparisonLevel[] LEVELS = ComparisonLevel.values();
private static final int SLOT_BITS = 14;
private static final int LETTER_BITS = 5;
private static final int MAX_LETTERS = 12;
private static final int SPARE_BITS = 4;
private static final long SPARE = (1 << SPARE_BITS) - 1;

/** In twos: a word's code above its type, and the other's above their level. */
private final long[] pairs = new long[2 << SLOT_BITS];

private WordPairCache() {}

static long code(String word) {
long code = 0;
for (int i = 0; i < word.length(); i++) {
char c = word.charAt(i);
if (i == MAX_LETTERS || c < 'a' || c > 'z') { return 0; }
code = code << LETTER_BITS | (c - 'a' + 1); }
return code << SPARE_BITS; }

static ComparisonLevel compare(String word, String other, boolean person) {
long one = code(word); long two = code(other);
if (one == 0 || two == 0) { return WordComparison.compare(word, other, person); }
one |= person ? 1 : 0;
long[] pairs = OF_THREAD.get().pairs;
int at = 2 * (int) ((one * 31 + two) * 0x9E3779B97F4A7C15L >>> (Long.SIZE - SLOT_BITS));
if (pairs[at] != one || (pairs[at + 1] & ~SPARE) != two) {
ComparisonLevel level = WordComparison.compare(word, other, person);
pairs[at] = one; pairs[at + 1] = two | (level == null ? SPARE : level.ordinal()); }
return (pairs[at + 1] & SPARE) == SPARE ? null : LEVELS[(int) (pairs[at + 1] & SPARE)]; } }
