/** Screens the rows of a list against a snapshot, and stores nothing. */
package coref.query.screening;
