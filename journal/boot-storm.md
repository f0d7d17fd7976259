# A takeover in a boot storm
