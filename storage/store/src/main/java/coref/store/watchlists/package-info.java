/** The users' stored lists of entities, which are kept beside the table of users. */
package coref.store.watchlists;
