/**
 * Tells the user how a source is understood. An {@link InputProfile} keeps a sample of its rows,
 * and asks the model's own readers what they make of each column.
 */
package coref.batch.profile;
