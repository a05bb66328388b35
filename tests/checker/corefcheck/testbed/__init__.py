"""A cluster on this machine, with a network and disks that can be made to fail."""
