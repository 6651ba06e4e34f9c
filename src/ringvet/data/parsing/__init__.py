"""Conversion of unparsed columns to numbers, timestamps and labels."""
