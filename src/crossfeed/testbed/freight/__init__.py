"""The freight data: four tables in four stores."""
