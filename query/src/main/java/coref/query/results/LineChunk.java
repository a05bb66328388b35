package coref.query.results;

/** Whole lines of UTF-8, perhaps none, and what remains of the slice, or null. */
public record LineChunk(byte[] lines, HandleRange rest) {}
