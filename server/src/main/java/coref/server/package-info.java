/** The HTTP API and the analysts' pages. */
package coref.server;
