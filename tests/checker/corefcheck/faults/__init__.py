"""Faults for a cluster on this machine. catalogue.py lists them."""
