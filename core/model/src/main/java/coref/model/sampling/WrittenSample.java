package coref.model.sampling;

import coref.model.mentions.Mention;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One source's sampled mentions of one type, before their features are read. They are decoded anew
 * for each pass, since all of them together may have millions of keys.
 *
 * @param uniform those that were drawn uniformly
 * @param others those that were drawn only by their surname
 * @param corpusSize how many such mentions the corpus has
 */
public record WrittenSample(
    Supplier<Stream<Mention>> uniform, Supplier<Stream<Mention>> others, long corpusSize) {}
