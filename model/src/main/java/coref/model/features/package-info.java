/** Reads a mention's text into features, the same under every model. Nothing here is weighed. */
package coref.model.features;
