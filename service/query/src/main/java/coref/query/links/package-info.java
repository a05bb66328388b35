/** Filings, and the links between the entities that they name together. */
package coref.query.links;
