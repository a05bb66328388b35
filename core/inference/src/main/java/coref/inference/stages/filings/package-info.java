/**
 * The rules by which the parties of one-line filings get their ids. Start with {@link
 * coref.inference.stages.filings.FilingRoster}. Admission's {@code PartyNumbering} runs them.
 */
package coref.inference.stages.filings;
