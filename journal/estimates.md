# Estimates
