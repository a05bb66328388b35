/** The first part of a fit: infers how each source writes its values, before any is weighed. */
package coref.model.reading;
