/** Tells the sources of a corpus apart by the fields that their mentions have. */
package coref.model.sources;
