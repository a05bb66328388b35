# Links, paths and relations, worked out on request
