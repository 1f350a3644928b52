# Everyday SQL: measure first, then the worst gap

Issue-free summary placeholder
