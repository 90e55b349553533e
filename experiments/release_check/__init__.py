"""What the check of 0.5.0 added to final_check.py: journal/check-of-0.5.0.md."""
