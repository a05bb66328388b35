/**
 * Decides who is named in which generated filing. {@link MentionGenerator} then writes the
 * mentions, with the variants, omissions and typos of real records.
 */
package coref.tools.corpus.filings;
