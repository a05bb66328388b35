/**
 * The log of changed mentions, as it is stored: by mention, by entity, and each epoch's time. See
 * journal/the-log-of-changed-mentions.md.
 */
package coref.query.changelog;
