# Cheap look-ups
