/**
 * {@code coref demo}, which goes from nothing to an answered query. It uses the public API only,
 * and leaves nothing behind.
 */
package coref.cli.demo;
