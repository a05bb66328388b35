/** Who has sent a request, what they may do, and the audit trail of what they did. */
package coref.server.gateway.access;
