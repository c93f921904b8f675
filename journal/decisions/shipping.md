# Shipping
