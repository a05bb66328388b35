/**
 * The input: a {@link Mention}, its JSON form, and files of mentions. Input that its sender has to
 * mend ends in a {@link BadInputException}.
 */
package coref.model.mentions;
