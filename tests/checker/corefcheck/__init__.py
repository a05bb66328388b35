"""An outside check of what coref promises. See ../README.md."""
