"""The explorer in a real browser. Figures on the screen are compared with those of SQL."""
