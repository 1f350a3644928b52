# A vector index
