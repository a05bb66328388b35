/** The merges and cuts that are worth an analyst's look, found when they are asked for. */
package coref.query.suggestions;
