# The closing checks
