/**
 * Normalizes a mention's text into {@link Features}: parsed names, dates and tokens. The result is
 * the same under every model, since nothing here is weighted.
 */
package coref.model.features;
