/**
 * Analysts' decisions. A {@link coref.inference.decisions.Ruling} comes through the log, the {@link
 * coref.inference.decisions.Docket} keeps a {@link coref.inference.decisions.Verdict} on each
 * decision, and those in force become ties in the summaries of their mentions.
 *
 * <p>The search is not trusted to find its way to a decision. An epoch that has one takes the
 * mentions concerned out of their entities and starts them in groups that obey it. No move that
 * breaks a tie gains, so they go on obeying it. The stages are Submit, Hear, Locate and Rule here,
 * and then Lift and Regroup among the rounds.
 */
package coref.inference.decisions;
