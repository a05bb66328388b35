/** What is added to the Netty servers of BookKeeper and Vert.x. See docs/patches.md. */
package coref.rpc.patches;
