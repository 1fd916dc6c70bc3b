"""Shows where a snapshot's time goes, on one machine or on many."""
