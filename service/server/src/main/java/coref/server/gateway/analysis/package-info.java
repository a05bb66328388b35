/** The requests by which analysts follow filings and links, read a profile, and screen a list. */
package coref.server.gateway.analysis;
