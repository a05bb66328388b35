/** The bits of the terms by which a search is narrowed, and their bytes in rows and messages. */
package coref.query.terms;
