package coref.model.tuning;

/** What an analyst says to a question. */
public record Answer(Question question, boolean same) {}
