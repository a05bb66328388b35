"""Clients that use the service at once and record all. They judge nothing."""
