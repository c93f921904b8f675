"""Shows that the judge can fail."""
