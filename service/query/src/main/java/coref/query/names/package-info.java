/** Names and values as search reads them: their words, and how well two names match. */
package coref.query.names;
