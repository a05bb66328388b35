# Bulk load: passes by name
