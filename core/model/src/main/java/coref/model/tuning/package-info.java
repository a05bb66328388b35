/** What users add to a fitted model: how strict it is, and what their answers have taught it. */
package coref.model.tuning;
