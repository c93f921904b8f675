# The edge on crowded cores
