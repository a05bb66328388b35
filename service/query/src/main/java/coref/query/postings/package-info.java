/** Inverted lists of any length, in which a change and a page each take a few short rows. */
package coref.query.postings;
