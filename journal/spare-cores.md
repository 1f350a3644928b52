# Scans take the spare cores
