/** The requests by which an operator grows a service while it runs. */
package coref.server.gateway.growth;
