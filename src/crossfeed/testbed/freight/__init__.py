"""The freight scenario: four tables in four stores, and the view that joins them."""
